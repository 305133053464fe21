//! An XML body that is accepted means to an operation exactly what it means to a parser that shares no code with ours.

use roxmltree::{Document, Node};
use s3s::{
    dto,
    xml::{Deserialize, Serialize},
};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

use crate::{
    rules::{cors, from_xml, lifecycle, to_xml, website},
    strict::{grammar, grammar::Element, xml::simplify},
};

/// The elements in which white space is only indentation. They are listed again so that the grammar is checked too.
const GROUPS: &str = "AbortIncompleteMultipartUpload AccessControlList AccessControlPolicy And CompleteMultipartUpload \
    Condition CORSConfiguration CORSRule CreateBucketConfiguration Delete ErrorDocument Expiration Filter Grant Grantee \
    IndexDocument LifecycleConfiguration Object Owner Part Redirect RedirectAllRequestsTo RoutingRule RoutingRules Rule \
    Tag Tagging TagSet WebsiteConfiguration";

/// All that an element says.
#[derive(Debug, PartialEq)]
struct Meaning {
    name: String,
    attributes: Vec<(String, String)>,
    text: String,
    children: Vec<Meaning>,
}

fn meaning(element: Node) -> Meaning {
    let name = element.tag_name().name();
    let text: String = element.children().filter(Node::is_text).filter_map(|node| node.text()).collect();
    let text = match name {
        "Date" => OffsetDateTime::parse(&text, &Rfc3339).map_or(text, |date| date.unix_timestamp().to_string()),
        "ETag" => text.trim_start_matches("W/").trim_matches('"').to_owned(),
        "Quiet" | "ExpiredObjectDeleteMarker" => text.to_lowercase(),
        "Days"
        | "DaysAfterInitiation"
        | "MaxAgeSeconds"
        | "PartNumber"
        | "ObjectSizeGreaterThan"
        | "ObjectSizeLessThan" => text.trim().parse::<i128>().map_or(text, |number| number.to_string()),
        _ if GROUPS.split(' ').any(|group| group == name) => text.trim_ascii().to_owned(),
        _ => text,
    };
    let mut children: Vec<_> = element.children().filter(Node::is_element).map(meaning).collect();
    children.sort_by(|a, b| a.name.cmp(&b.name));
    let attributes = element.attributes().map(|one| (one.name().to_owned(), one.value().to_owned())).collect();
    Meaning { name: name.to_owned(), attributes, text, children }
}

/// Clients put white space before the declaration and misspell what is in it, and some use `xsi:` undeclared.
fn oracle(text: &str) -> Option<Meaning> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text).trim_ascii_start();
    let text = if text.starts_with("<?xml") { text.split_once("?>")?.1 } else { text };
    let wrapped = format!("<Tag xmlns:xsi='http://www.w3.org/2001/XMLSchema-instance'>{text}</Tag>");
    let mut whole = meaning(Document::parse(&wrapped).ok()?.root_element());
    whole.children.pop().filter(|_| whole.children.is_empty() && whole.text.is_empty())
}

/// Returns what the operation would be given.
fn check<T: for<'a> Deserialize<'a> + Serialize>(sent: &[u8], root: &'static Element) -> Option<T> {
    check_with(sent, root, |_| {})
}

/// `s3s` writes an ETag without escaping it. That harms no client, since Cobble writes only its own ETags.
fn escape_etags(completion: &mut dto::CompletedMultipartUpload) {
    for etag in completion.parts.iter_mut().flatten().filter_map(|part| part.e_tag.as_mut()) {
        let (dto::ETag::Strong(text) | dto::ETag::Weak(text)) = etag;
        *text = text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    }
}

fn check_with<T: for<'a> Deserialize<'a> + Serialize>(
    sent: &[u8],
    root: &'static Element,
    before_writing: fn(&mut T),
) -> Option<T> {
    let plain = simplify(sent, root).ok()?;
    let sent = str::from_utf8(sent).expect("only UTF-8 is accepted");
    let meant = oracle(sent).unwrap_or_else(|| panic!("accepted, but not XML: {sent:?}"));
    let mut parsed: T = from_xml(plain.text.as_bytes()).ok()?;
    before_writing(&mut parsed);
    let kept = to_xml(&parsed).expect("what was read can be written");
    assert_eq!(oracle(&String::from_utf8_lossy(&kept)), Some(meant), "{sent:?}");
    Some(parsed)
}

pub fn xml(sent: &[u8]) {
    check::<dto::Delete>(sent, &grammar::DELETE);
    check_with(sent, &grammar::COMPLETION, escape_etags);
    check::<dto::CreateBucketConfiguration>(sent, &grammar::NEW_BUCKET);
    check::<dto::AccessControlPolicy>(sent, &grammar::ACL);
    check::<dto::Tagging>(sent, &grammar::TAGGING);
    check(sent, &grammar::CORS).map(|rules| cors::validate(&rules));
    check(sent, &grammar::WEBSITE).map(|site| website::validate(&site));
    if let Some(dto::BucketLifecycleConfiguration { mut rules }) = check(sent, &grammar::LIFECYCLE) {
        let _ = lifecycle::interpret(&mut rules);
    }
}
