//! Reading XML against a grammar, and writing it again with nothing but elements, text and five kinds of escape.
//!
//! CDATA, character references and comments mean what XML says. Whatever else the text holds, it is refused: an element
//! or attribute that the grammar lacks, one too many, text between elements, a DOCTYPE or another encoding.

use std::fmt::{Display, Write};

use quick_xml::{
    Reader,
    escape::{escape, resolve_xml_entity},
    events::{BytesDecl, BytesStart, Event},
};

use super::grammar::{Content, Element, GRANTEE};
use crate::{
    error::{Refusal, Result},
    xml_text::{can_carry, can_write},
};

/// What `s3s` and an operation build for one item of a list, such as a part, besides its text.
const BYTES_PER_ITEM: usize = 1024;

const WHITE_SPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// A document that fits its grammar.
#[derive(Default)]
pub(crate) struct Plain {
    pub text: String,
    items: usize,
}

impl Plain {
    pub(super) fn parsed_size(&self) -> usize {
        2 * self.text.len() + self.items * BYTES_PER_ITEM
    }
}

fn malformed(error: impl Display) -> Refusal {
    refusal!(MalformedXML, "The XML cannot be read: {:.200}", error.to_string())
}

pub(crate) fn simplify(sent: &[u8], root: &'static Element) -> Result<Plain> {
    let sent = str::from_utf8(sent).map_err(malformed)?;
    require!(can_carry(sent), MalformedXML, "XML cannot hold control characters.");
    let sent = sent.strip_prefix('\u{feff}').unwrap_or(sent).trim_start_matches(WHITE_SPACE);
    require!(sent.starts_with('<'), MalformedXML, "The body is not XML.");
    let mut reader = Reader::from_str(sent);
    (reader.config_mut().expand_empty_elements, reader.config_mut().check_comments) = (true, true);
    if let Ok(Event::Decl(declaration)) = reader.clone().read_event() {
        check_declaration(&declaration, sent)?;
        reader.read_event().map_err(malformed)?;
    }
    let mut pass = Pass { reader, plain: Plain::default() };
    pass.children(None, std::slice::from_ref(root))?;
    require!(!pass.plain.text.is_empty(), MalformedXML, "The body has no element {}.", root.name);
    Ok(pass.plain)
}

fn check_declaration(declaration: &BytesDecl, sent: &str) -> Result<()> {
    require!(declaration.version().map_err(malformed)? == "1.0", MalformedXML, "The only version of XML is 1.0.");
    let encoding = declaration.encoding().transpose().map_err(malformed)?;
    let is_utf8 = encoding.is_none_or(|name| ["utf-8", "utf8"].contains(&&*name.to_ascii_lowercase()));
    require!(is_utf8 || sent.is_ascii(), MalformedXML, "XML must be in UTF-8.");
    Ok(())
}

/// It recurses only as deep as the grammar.
struct Pass<'a> {
    reader: Reader<&'a [u8]>,
    plain: Plain,
}

impl Pass<'_> {
    /// Reads up to the end of `parent`, or with `None` to the end of the document.
    fn children(&mut self, parent: Option<&str>, allowed: &[Element]) -> Result<()> {
        let (place, mut counts) = (parent.unwrap_or("The body"), vec![0; allowed.len()]);
        loop {
            match self.reader.read_event().map_err(malformed)? {
                Event::Start(start) => {
                    let name = start.name().into_inner();
                    let index = allowed.iter().position(|element| element.is_called(name));
                    let index = index.ok_or_else(|| refusal!(MalformedXML, "{place} cannot hold <{name:.64}>."))?;
                    counts[index] += 1;
                    let most = allowed[index].most;
                    require!(counts[index] <= most, MalformedXML, "{place} may hold at most {most} <{name}>.");
                    self.element(&start, &allowed[index])?;
                }
                Event::Text(text) if text.trim_matches(WHITE_SPACE).is_empty() => {}
                Event::Comment(_) => {}
                Event::End(_) => return Ok(()),
                Event::Eof if parent.is_none() => return Ok(()),
                Event::Eof => return Err(malformed(format_args!("it ends inside <{place}>"))),
                _ => return Err(refusal!(MalformedXML, "{place} can hold nothing but elements.")),
            }
        }
    }

    fn element(&mut self, start: &BytesStart, element: &Element) -> Result<()> {
        let name = element.name;
        self.plain.items += usize::from(element.most > 1);
        let _ = match kind_of_grantee(start)? {
            Some(kind) => write!(self.plain.text, "<{name} xsi:type=\"{kind}\">"),
            None => write!(self.plain.text, "<{name}>"),
        };
        match element.content {
            Content::Children(allowed) => self.children(Some(name), allowed)?,
            Content::Text => {
                let text = self.text(name)?;
                self.plain.text += &escape(text);
            }
            Content::Integer => {
                let number = self.text(name)?.trim_matches(WHITE_SPACE).parse::<i64>();
                let number = number.map_err(|_| refusal!(MalformedXML, "<{name}> must hold a whole number."))?;
                self.plain.text += &number.to_string();
            }
            Content::Unsupported(feature) => return Err(refusal!(NotImplemented, "{feature} are not supported.")),
        }
        let _ = write!(self.plain.text, "</{name}>");
        Ok(())
    }

    fn text(&mut self, name: &str) -> Result<String> {
        let mut whole = String::new();
        loop {
            let piece = match self.reader.read_event().map_err(malformed)? {
                Event::Text(text) if !text.contains("]]>") => text.into_inner(),
                Event::CData(text) => text.into_inner(),
                Event::GeneralRef(reference) => {
                    let char = reference.resolve_char_ref().map_err(malformed)?.filter(|&char| can_write(char));
                    let char = char.or_else(|| resolve_xml_entity(&reference)?.chars().next());
                    whole.push(char.ok_or_else(|| malformed(format_args!("&{}; means nothing", &*reference)))?);
                    continue;
                }
                Event::Comment(_) => continue,
                Event::End(_) => return Ok(whole),
                _ => return Err(refusal!(MalformedXML, "<{name}> can hold nothing but text.")),
            };
            // XML reads it as a line feed, which would name another key than the client meant.
            require!(!piece.contains('\r'), MalformedXML, "Write the carriage return in <{name}> as &#13;.");
            whole += &piece;
        }
    }
}

/// The one attribute that says anything. Others may only declare namespaces.
fn kind_of_grantee(start: &BytesStart) -> Result<Option<&'static str>> {
    let (mut kind, mut rest) = (None, start.attributes_raw());
    for attribute in start.attributes() {
        let attribute = attribute.map_err(malformed)?;
        require!(rest.starts_with(WHITE_SPACE), MalformedXML, "Attributes must have space between them.");
        let after_value = rest.split_once(['"', '\'']).and_then(|(_, value)| value.get(attribute.value.len() + 1..));
        rest = after_value.unwrap_or_default();
        let name = attribute.key.into_inner();
        if name == "xsi:type" && start.name().into_inner() == GRANTEE.name {
            kind =
                ["CanonicalUser", "Group", "AmazonCustomerByEmail"].into_iter().find(|kind| attribute.value == *kind);
            require!(kind.is_some(), MalformedXML, "There is no such type of grantee.");
        } else {
            let is_namespace = ["xmlns", "xmlns:xsi", "xmlns:xsd"].contains(&name);
            let is_plain = !attribute.value.contains(['<', '&']);
            require!(is_namespace && is_plain, MalformedXML, "The attribute {name:.64} is not understood.");
        }
    }
    Ok(kind)
}
