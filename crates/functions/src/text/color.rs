//! Colours, and text and bars that a terminal shows in them.
//!
//! A colour is its red, green and blue bytes, or a negative number for one of the terminal's eight.

use std::fmt::Write;

use datafusion::common::Result;

use super::{declared_length, require, size, varchar_of};
use crate::Registry;
use crate::cast::floats::java_float;
use crate::error::{invalid_value, quoted};
use crate::kernel::check_size;

const NAMES: [&str; 8] = ["black", "red", "green", "yellow", "blue", "magenta", "cyan", "white"];
const RESET: &str = "\u{1b}[0m";

pub fn register(registry: &mut Registry) {
    (registry.scalar("color", "A colour by its name or as '#f80', or one that lies between two others."))
        .kernel("varchar -> color", |call| call.map1(named))
        .kernel("double, color, color -> color", |call| call.map3(between))
        .kernel("double, double, double, color, color -> color", |call| {
            let numbers = [call.column::<f64>(0)?, call.column(1)?, call.column(2)?];
            let (from, to) = (call.column(3)?, call.column(4)?);
            call.collect(|row| match (numbers.each_ref().map(|column| column.get(row)), from.get(row), to.get(row)) {
                ([Some(value), Some(low), Some(high)], Some(from), Some(to)) => {
                    between((value - low) / (high - low), from, to).map(Some)
                }
                _ => Ok(None),
            })
        });
    registry.scalar("rgb", "The colour with so much red, green and blue.").kernel(
        "bigint, bigint, bigint -> color",
        |call| {
            call.map3(|red: i64, green: i64, blue: i64| {
                require((0..256).contains(&(red | green | blue)), "red, green and blue must be from 0 to 255")?;
                Ok((red << 16 | green << 8 | blue) as i32)
            })
        },
    );
    (registry.scalar("render", "A value in a colour, or a boolean as a green tick or a red cross."))
        .kernel("varchar(x), color -> varchar(y)", |call| call.write2(render))
        .returns(|args, _| Ok(varchar_of(declared_length(&args[0]) + 15)))
        .kernel("bigint, color -> varchar(35)", |call| {
            call.write2(|out, n: i64, color| render(out, &n.to_string(), color))
        })
        .kernel("double, color -> varchar(41)", |call| {
            call.write2(|out, n: f64, color| render(out, &java_float(n), color))
        })
        .kernel("boolean -> varchar(16)", |call| {
            call.write1(|out, is_true| if is_true { render(out, "✓", -3) } else { render(out, "✗", -2) })
        });
    (registry.scalar("bar", "A bar that fills a fraction of a width, from red to green or between two colours."))
        .kernel("double, bigint -> varchar", |call| call.map2(|filled, width| bar(filled, width, 0xff_0000, 0xff00)))
        .expansive()
        .kernel("double, bigint, color, color -> varchar", |call| call.map4(bar))
        .expansive();
}

/// As clients see it.
pub fn describe(color: i32) -> String {
    NAMES.get(!color as usize).map_or_else(|| format!("#{color:06x}"), |name| (*name).to_owned())
}

fn named(text: &str) -> Result<i32> {
    let digits = text.strip_prefix('#').filter(|digits| digits.len() == 3);
    let mixed = digits
        .and_then(|digits| digits.chars().try_fold(0, |rgb, digit| Some((rgb << 8) | (digit.to_digit(16)? * 17))));
    let known = || NAMES.iter().position(|name| name.eq_ignore_ascii_case(text)).map(|position| !(position as i32));
    mixed.map(|rgb| rgb as i32).or_else(known).ok_or_else(|| invalid_value(format!("{} is not a colour", quoted(text))))
}

fn switch_to(out: &mut String, color: i32) {
    let [_, red, green, blue] = color.to_be_bytes().map(|byte| i32::from(byte) * 6 / 256);
    let _ = write!(out, "\u{1b}[38;5;{}m", if color < 0 { !color } else { 16 + red * 36 + green * 6 + blue });
}

fn render(out: &mut String, text: &str, color: i32) {
    switch_to(out, color);
    out.extend([text, RESET]);
}

fn bar(filled: f64, width: i64, from: i32, to: i32) -> Result<String> {
    check_size(size(width).saturating_mul(16))?;
    let (mut out, count) = (String::new(), size((filled * width as f64) as i64).min(size(width)));
    for position in 0..count {
        switch_to(&mut out, between(position as f64 / (width - 1) as f64, from, to)?);
        out.push('█');
    }
    Ok(out + RESET + &" ".repeat(size(width) - count))
}

/// By hue, saturation and brightness.
fn between(fraction: f64, from: i32, to: i32) -> Result<i32> {
    require(from >= 0 && to >= 0, "only colours made of red, green and blue can be blended")?;
    let (fraction, from, to) = (fraction.clamp(0., 1.) as f32, to_hsb(from), to_hsb(to));
    Ok(from_hsb(std::array::from_fn(|part| fraction * (to[part] - from[part]) + from[part])))
}

fn to_hsb(color: i32) -> [f32; 3] {
    let [_, red, green, blue] = color.to_be_bytes().map(f32::from);
    let (most, least) = (red.max(green).max(blue), red.min(green).min(blue));
    if most == least {
        return [0., 0., most / 255.];
    }
    let lack = |part: f32| (most - part) / (most - least);
    let sixths = match most {
        _ if most == red => lack(blue) - lack(green),
        _ if most == green => 2. + lack(red) - lack(blue),
        _ => 4. + lack(green) - lack(red),
    };
    [sixths / 6. + f32::from(sixths < 0.), (most - least) / most, most / 255.]
}

fn from_hsb([hue, saturation, brightness]: [f32; 3]) -> i32 {
    let sixths = (hue - hue.floor()) * 6.;
    let [least, falling, rising] =
        [1., sixths.fract(), 1. - sixths.fract()].map(|part| brightness * (1. - saturation * part));
    let parts = match sixths as u8 {
        0 => [brightness, rising, least],
        1 => [falling, brightness, least],
        2 => [least, brightness, rising],
        3 => [least, falling, brightness],
        4 => [rising, least, brightness],
        _ => [brightness, least, falling],
    };
    parts.into_iter().fold(0, |rgb, part| (rgb << 8) | (part * 255. + 0.5) as i32)
}
