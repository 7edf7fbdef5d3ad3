//! The pieces that every page is made of. maud escapes all text that passes through them.

use evencast_measure::{Micros, Quantiles};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::{Map, Value};

/// Rows past this many are folded away.
const OPEN_ROWS: usize = 16;

pub(crate) fn document(title: &str, body: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (title) }
                style { (PreEscaped(crate::chart::STYLE)) (PreEscaped(include_str!("page.css"))) }
            }
            body { (body) }
        }
    }
}

pub(crate) fn section(title: &str, about: &str, body: Markup) -> Markup {
    html! { section { h2 { (title) } p.about { (about) } (body) } }
}

pub(crate) fn table(headings: &[&str], rows: impl IntoIterator<Item = Markup>) -> Markup {
    html! {
        .scroll { table {
            thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
            tbody { @for row in rows { (row) } }
        } }
    }
}

/// The first rows, and all of them a click away.
pub(crate) fn long_table(headings: &[&str], rows: &[Markup], what: &str) -> Markup {
    html! {
        (table(headings, rows.iter().take(OPEN_ROWS).cloned()))
        @if rows.len() > OPEN_ROWS {
            details {
                summary { "The other " (rows.len() - OPEN_ROWS) " " (what) }
                (table(headings, rows.iter().skip(OPEN_ROWS).cloned()))
            }
        }
    }
}

pub(crate) fn legend(entries: &[(&str, &str)]) -> Markup {
    html! { .legend { @for (class, name) in entries { span { i class=(class) {} (name) } } } }
}

pub(crate) fn bar(share: f64) -> Markup {
    html! { td.bar-cell { span.bar style={ "width:" (format!("{:.1}", 100.0 * share.clamp(0.0, 1.0))) "%" } {} } }
}

/// `None` is infinite.
pub(crate) fn span(micros: impl Into<Option<f64>>) -> String {
    Micros(micros.into()).to_string().replace("us", "µs").replace(' ', "\u{a0}").replace('-', "−")
}

/// A figure of a set that may be empty.
pub(crate) fn quantile(of: &Quantiles, figure: Option<f64>) -> String {
    if of.count == 0 { "–".into() } else { span(figure) }
}

pub(crate) fn p99(of: &Quantiles) -> String {
    quantile(of, of.p99)
}

pub(crate) fn percent(share: f64) -> String {
    match share * 100.0 {
        0.0 => "0%".into(),
        tiny if tiny < 0.0005 => "under 0.001%".into(),
        small if !(1.0..=99.0).contains(&small) && small != 100.0 => format!("{small:.3}%"),
        other => format!("{other:.1}%"),
    }
}

/// With commas between thousands.
pub(crate) fn count(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", count(number / 1000), number % 1000),
    }
}

pub(crate) fn text(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Null => "–".into(),
        Value::Number(number) => match (number.as_u64(), number.as_f64()) {
            (None, Some(real)) => ((real * 1000.0).round() / 1000.0).to_string(),
            _ => number.to_string(),
        },
        Value::Array(values) => values.iter().map(text).collect::<Vec<_>>().join("; "),
        Value::Object(fields) => fields
            .iter()
            .map(|(name, value)| format!("{name} {}", text(value)))
            .collect::<Vec<_>>()
            .join(", "),
        Value::Bool(flag) => flag.to_string(),
    }
}

/// Plain values first, then each group of values under its own heading.
pub(crate) fn definitions(values: &Map<String, Value>) -> Markup {
    html! {
        dl { @for (name, value) in values.iter().filter(|(_, value)| !value.is_object()) {
            div { dt { (name.replace('_', " ")) } dd { (text(value)) } }
        } }
        @for (name, group) in values.iter().filter_map(|(name, value)| Some((name, value.as_object()?))) {
            h3 { (name.replace('_', " ")) }
            (definitions(group))
        }
    }
}
