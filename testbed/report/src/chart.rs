//! Plots in SVG. Colours come from chart.css, by class.

use std::collections::BTreeSet;

use maud::{Markup, html};

use crate::scale::Scale;

pub(crate) const STYLE: &str = include_str!("chart.css");
pub(crate) const HEIGHT: f64 = 330.0;
pub(crate) const HALF_WIDTH: f64 = 500.0;
pub(crate) const FULL_WIDTH: f64 = 1000.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = 26.0;
const TOP: f64 = 52.0;
const BOTTOM: f64 = 46.0;
/// A rough width of a letter, for deciding whether a label fits.
const LETTER_WIDTH: f64 = 6.4;

pub(crate) struct Chart {
    width: f64,
    x: Scale,
    y: Scale,
    behind: Vec<Markup>,
    marks: Vec<Markup>,
}

impl Chart {
    pub fn new(width: f64, x: Scale, y: Scale) -> Self {
        Self { width, x, y, behind: Vec::new(), marks: Vec::new() }
    }

    fn across(&self, x: f64) -> f64 {
        tenths(LEFT + self.x.place(x) * (self.width - LEFT - RIGHT))
    }

    fn down(&self, y: f64) -> f64 {
        tenths(HEIGHT - BOTTOM - self.y.place(y) * (HEIGHT - TOP - BOTTOM))
    }

    /// One path draws them all, which keeps a page with thousands of nodes small. A point with no value
    /// is infinite, and is drawn as a cross above the plot.
    pub fn dots(&mut self, class: &str, size: f64, points: impl IntoIterator<Item = (f64, Option<f64>)>) {
        let (mut dots, mut crosses) = (BTreeSet::new(), BTreeSet::new());
        for (x, y) in points {
            match y {
                Some(y) => dots.insert(format!("M{} {}h0", self.across(x), self.down(y))),
                None => crosses.insert(format!("M{} {}l6 6m0-6l-6 6", self.across(x) - 3.0, TOP - 9.0)),
            };
        }
        self.marks.push(html! {
            @if !dots.is_empty() { path class={ "dots " (class) } stroke-width=(size) d=(String::from_iter(dots)) {} }
            @if !crosses.is_empty() { path class="line infinite" d=(String::from_iter(crosses)) {} }
        });
    }

    /// It breaks where a point has no value.
    pub fn line(&mut self, class: &str, points: impl IntoIterator<Item = (f64, Option<f64>)>) {
        let (mut path, mut pen) = (String::new(), 'M');
        for (x, y) in points {
            if let Some(y) = y {
                path += &format!("{pen}{} {}h0", self.across(x), self.down(y));
            }
            pen = if y.is_some() { 'L' } else { 'M' };
        }
        self.marks.push(html! { path class={ "line " (class) } d=(path) {} });
    }

    /// Shades a stretch of the x axis, and names it if there is room.
    pub fn band(&mut self, from: f64, until: f64, name: &str, shaded: bool) {
        let (left, width) = (self.across(from), tenths(self.across(until) - self.across(from)));
        let fits = name.chars().count() as f64 * LETTER_WIDTH + 8.0 < width;
        self.behind.push(html! {
            rect.band.shaded[shaded] x=(left) y=(TOP) width=(width) height=(HEIGHT - TOP - BOTTOM) { title { (name) } }
            @if fits { text.faint x=(left + 5.0) y=(TOP + 14.0) { (name) } }
        });
    }

    /// Text that ends at a point.
    pub fn label(&mut self, x: f64, y: f64, text: &str) {
        self.marks.push(html! { text.faint.end x=(self.across(x) - 8.0) y=(self.down(y) - 4.0) { (text) } });
    }

    pub fn group(&self, title: &str, y_name: &str, x_name: &str) -> Markup {
        let (right, bottom) = (self.width - RIGHT, HEIGHT - BOTTOM);
        html! {
            text.heading x="8" y="17" { (title) }
            text.faint x="8" y="35" { (y_name) }
            @for mark in &self.behind { (mark) }
            @for (value, label) in self.y.ticks() {
                path.grid.zero[label == "0"] d={ "M" (LEFT) " " (self.down(value)) "H" (right) } {}
                text.end x=(LEFT - 8.0) y=(self.down(value) + 4.0) { (label) }
            }
            @for (value, label) in self.x.ticks() {
                path.grid.zero d={ "M" (self.across(value)) " " (bottom) "v5" } {}
                text.middle x=(self.across(value)) y=(bottom + 19.0) { (label) }
            }
            text.faint.middle x=((LEFT + right) / 2.0) y=(HEIGHT - 8.0) { (x_name) }
            @for mark in &self.marks { (mark) }
        }
    }

    pub fn svg(&self, title: &str, y_name: &str, x_name: &str) -> Markup {
        html! {
            svg.chart viewBox={ "0 0 " (self.width) " " (HEIGHT) } role="img" aria-label=(title) {
                (self.group(title, y_name, x_name))
            }
        }
    }
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// Smaller where there are many.
pub(crate) fn dot_size(count: usize) -> f64 {
    if count > 600 { 3.5 } else { 6.0 }
}
