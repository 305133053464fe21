"""A members' list is read rightly, or refused."""

import csv
import io
import os
import subprocess

import pytest
from support.harness import need, with_control


def links_for(node, content, command="invite", *flags):
    """The exit status, and the rows that the command prints, beginning with the headings."""
    need(node.cli("settings", "set", "page_url=https://s3.example.org"), "an address for links")
    (file := node.cluster.root / "members.csv").write_bytes(content)
    arguments = [os.environ["COBBLE"], "account", command, "--csv", file, *flags, "--dir", node.dir]
    ran = subprocess.run(arguments, capture_output=True, timeout=120)
    return ran.returncode, list(csv.reader(io.StringIO(ran.stdout.decode("utf-8-sig"))))


def invited(node, content, *flags):
    """For each name that got a link, the address beside it. None if the file was refused whole."""
    status, rows = links_for(node, content, "invite", *flags)
    if status and not rows:
        return None
    rows = [dict(zip(rows[0], row)) for row in rows[1:]]
    return {row["name"]: row["email"] for row in rows if row["link"]}


@with_control
def test_a_stray_quote_sends_no_link_to_another_members_address(lyon, control):
    """A list was typed by hand, and one quote is not closed. The control has a proper cell of two lines."""
    role = '"treasurer,\nsince 2020"' if control else '"treasurer'
    text = f'name,role,email\nada,{role},ada@example.org\nbo,,bo@example.org\ncy,"chair",cy@example.org\n'

    links = invited(lyon, text.encode())

    right = {name: f"{name}@example.org" for name in ("ada", "bo", "cy")}
    assert links == right or (links is None and not control), f"links go to {links}"


@with_control
@pytest.mark.parametrize("saved", ["by_windows", "with_one_row_added_by_windows"])
def test_names_with_accents_are_read_rightly_or_refused(lyon, saved, control):
    """Windows-1252 is what a spreadsheet in western Europe saves as plain CSV."""
    if saved == "by_windows":
        rows = [(name, "cp1252") for name in (("Köln", "Münster", "Gent") if control else ("Liège", "Gent", "Lyon"))]
    else:
        rows = [("Köln", "utf-8"), ("Málaga", "utf-8"), ("Orléans", "utf-8" if control else "cp1252")]
    lines = (f"{name},m{number}@example.org\r\n".encode(encoding) for number, (name, encoding) in enumerate(rows))

    named = ["--encoding", "windows-1252"] if control and saved == "by_windows" else []
    links = invited(lyon, b"name,email\r\n" + b"".join(lines), *named)

    assert (links is None and not control) or list(links) == [name for name, _ in rows], f"it made {list(links)}"


MEMBERS = "name,email,fee\nada,ada@example.org,10\nbo,bo@example.org,20\n"


NO_MEMBERS = {
    "total": MEMBERS + "Total,,30\n",
    "commented_out": MEMBERS + "# cy,cy@example.org,10\n",
    "other_delimiter": MEMBERS + "cy;cy@example.org;10\n",
    "second_headings": MEMBERS + "Name,Email,Fee\n",
    "quotes_after_spaces": 'email, name\n"ada@example.org", "ada"\n"bo@example.org", "bo"\n',
}


@pytest.mark.parametrize("form", [*NO_MEMBERS, "control"])
def test_no_account_is_made_from_a_row_that_is_no_member(lyon, form):
    links = invited(lyon, NO_MEMBERS.get(form, MEMBERS + "cy,,\n").encode())

    if form == "control":
        assert list(links) == ["ada", "bo", "cy"]
    else:
        assert links is None or {"ada", "bo"} <= set(links) <= {"ada", "bo", "cy"}, f"it made {list(links)}"


@with_control
def test_a_list_that_has_links_already_gets_one_column_of_working_links(lyon, control):
    """The invitations have run out, and the operator renews them from the file that she mailed."""
    members = b"name,email\nada,ada@example.org\n"
    status, mailed = links_for(lyon, members)
    need(status == 0, "an invitation")
    ended = mailed[1][mailed[0].index("link")]
    again = members if control else "".join(",".join(row) + "\n" for row in mailed).encode()

    status, rows = links_for(lyon, again, "sign-in-link")

    if control or rows:
        links = [cell for heading, cell in zip(*rows) if heading == "link"]
        assert status == 0 and len(links) == 1 and links[0] not in ("", ended), f"the headings are {rows[0]}"


@with_control
def test_ditto_marks_send_no_link_to_another_members_address(lyon, control):
    """The list was typed by hand, and its rows leave out the last, empty cell, except in the control."""
    lines = ["ada,board,ada@example.org", 'bo,",bo@example.org', 'cy,",cy@example.org']
    _, rows = links_for(
        lyon, ("name,group,email,note\n" + "".join(f"{line}{',' * control}\n" for line in lines)).encode()
    )
    assert all(row[2] == f"{row[0]}@example.org" for row in rows[1:]), [row[:3] for row in rows]


@with_control
def test_a_mailed_list_without_its_empty_column_keeps_no_ended_links(lyon, control):
    _, mailed = links_for(lyon, b"name,email\nada,ada@example.org\n")
    again = "".join(",".join(row if control else row[:-1]) + "\n" for row in mailed)
    _, rows = links_for(lyon, again.encode(), "sign-in-link")
    assert not rows or mailed[1][2] not in rows[1], rows[0]


SOUND = {
    "address": 'name,address,email\nada,"12, rue Neuve\nLyon, France",ada@example.org\n',
    "by_email": "name,email,newsletter by,invoice by\nada,ada@example.org,email,email\n",
    "numbered": "no,name,email\n#2027-01,ada,ada@example.org\n",
    "like_headings": "name,email,member,paid\nada,ada@example.org,member,paid\n",
    "control": "name,email\nada,ada@example.org\n",
}


@pytest.mark.parametrize("form", SOUND)
def test_a_sound_list_is_taken(lyon, form):
    _, rows = links_for(lyon, SOUND[form].encode())
    assert len(rows) == 2


def test_no_members_row_is_taken_for_the_headings(lyon):
    members = b"Full name,Town,Contact by\nada,Lyon,post\nbo,Gent,E-mail\ncy,Porto,phone\n"
    assert links_for(lyon, members) == (1, [])
    status, rows = links_for(lyon, members, "invite", "--column", "Full name")
    assert (status, [row[0] for row in rows[1:]]) == (0, ["ada", "bo", "cy"])


def test_headings_with_two_delimiters_are_read_only_once_one_is_named(lyon):
    members = b"Name, first name;Email\nNorth, Ada;ada@example.org\n"
    assert links_for(lyon, members) == (1, [])
    assert links_for(lyon, members, "invite", "--delimiter", ";")[0] == 0
    assert lyon.cli("account", "show", "ada@example.org")


def test_an_account_is_found_by_the_name_that_it_shows(lyon):
    """A name that is copied from a phone's contacts comes between two marks of direction."""
    assert invited(lyon, "name,email\n\u202aada\u202c,a@example.org\n".encode()) == {"ada": "a@example.org"}
    assert lyon.cli("account", "show", "ada")
