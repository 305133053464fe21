"""No page links to a file or a heading that does not exist."""

from harness import ROOT
from links import broken_links


def test_the_manuals_have_no_broken_link():
    assert not broken_links([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "testing/formats/README.md"])


def test_the_journal_links_to_no_missing_file():
    """Its pages name the headings of their day."""
    assert not broken_links(ROOT.glob("journal/**/*.md"), with_anchors=False)


def test_a_missing_file_or_heading_is_found(tmp_path):
    (page := tmp_path / "a.md").write_text(
        "# One `cobble`\n[a](#one-cobble) [b](a.md#two) [c](b.md) [d](https://a.test)"
    )
    assert broken_links([page]) == [f"{page}: a.md#two", f"{page}: b.md#"]
