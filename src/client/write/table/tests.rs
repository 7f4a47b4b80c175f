use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float64Type};
use arrow::ipc::reader::StreamReader;
use arrow::util::display::array_value_to_string;
use clap::Parser;
use windlass_frame::{Cutter, Frame, Ipc, Naming, Precision};
use windlass_line::{Line, spell};

use super::*;
use crate::client::write::retry::{names_of, stream_of};
use crate::client::write::{Batch, Step};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

const CLEAN: &str = "t,id=WT\\ 1 Power\\ [kW]=1234.5,state=\"run\",ok=t 1741825800000000000\nt,id=WT2 Power\\ [kW]=-0.25 1741825800000000000\n";

fn read_steps(file: impl AsRef<[u8]>, flags: &[&str], steps: Steps) -> Result<()> {
    let args = Command::parse_from([&["write", "--db=d", "--table=t", "--tags=id"], flags].concat()).args;
    let copy = tempfile::NamedTempFile::new()?;
    std::fs::write(&copy, file)?;
    read(
        &args,
        &[("n".into(), ColumnKind::Integer)].into(),
        &mut Repeats::default(),
        copy.path(),
        &ProgressBar::hidden(),
        steps,
    )
}

/// What a node makes of a request.
fn as_frame(table: &str, tags: &str, body: &[u8]) -> Result<Frame> {
    let tags = Some(tags.split(',').filter(|it| !it.is_empty()).map(Into::into).collect());
    let (time, known) = ("time".into(), Default::default());
    let naming = Naming { table: table.into(), time, precision: Precision::Auto, tags, known };
    let mut cutter = Cutter::new(Box::<Ipc>::default(), naming, usize::MAX / 2);
    for bytes in [Some(body), None] {
        cutter.push(bytes)?;
        if let Some(frame) = cutter.next_frame()? {
            return Ok(frame);
        }
    }
    anyhow::bail!("a request has no rows")
}

/// Values are read from the bytes that are sent. The node's own decoder tells each row's table, tags and time.
fn as_lines(Batch { table, rows, tags, .. }: &Batch) -> Result<String> {
    let (body, mut text) = (stream_of(rows)?, Vec::new());
    let frame = as_frame(table, &names_of(rows, *tags), &body)?;
    let rows = StreamReader::try_new(&body[..], None)?.next().expect("it has a batch")?;
    assert_eq!(frame.len(), rows.num_rows());
    for row in 0..frame.len() {
        let Line { table, time, .. } = frame.line(row).map_err(anyhow::Error::msg)?;
        let (columns, mut separator) = (rows.schema_ref().fields().iter().zip(rows.columns()), b' ');
        spell::table(&table, &mut text)?;
        for (field, values) in columns.skip(1).filter(|it| it.1.is_valid(row)) {
            let shown = array_value_to_string(values, row)?;
            if let Some((name, value)) = frame.tags(row).find(|it| it.0 == field.name()) {
                spell::tag(name, value, &mut text)?;
                continue;
            }
            text.push(std::mem::replace(&mut separator, b','));
            spell::name(field.name(), &mut text)?;
            text.push(b'=');
            match values.data_type() {
                DataType::Utf8 => spell::string(&shown, &mut text),
                DataType::Float64 => {
                    text.extend(values.as_primitive::<Float64Type>().value(row).to_string().bytes())
                }
                DataType::Boolean => text.push(shown.as_bytes()[0]),
                _ => text.extend(format!("{shown}i").bytes()),
            }
        }
        text.extend(format!(" {time}\n").bytes());
    }
    Ok(String::from_utf8(text)?)
}

/// The rows that would be sent, as lines, and then each refusal.
fn load(file: impl AsRef<[u8]>, flags: &[&str]) -> Result<String> {
    let (mut sent, mut refused) = (String::new(), String::new());
    read_steps(file, flags, &mut |step| {
        match step {
            Step::WriteTable(batch) => sent += &as_lines(&batch)?,
            Step::Refuse { line, reason, .. } => refused += &format!("{line}: {reason}\n"),
            _ => {}
        }
        Ok(())
    })?;
    Ok(sent + &refused)
}

#[test]
fn an_export_as_people_save_it_gives_the_rows_of_a_clean_one() {
    let clean = "time,id,Power [kW],state,ok\n2025-03-13T00:30:00Z,WT 1,1234.5,run,true\n2025-03-13T00:30:00Z,WT2,-0.25,,\n";
    let saved = "\u{feff}Export \"North\r\n# Time;of export\r\n\r\nTime;id;Power [kW];state;ok;\r\n;;;;;\r\n\
                 13.03.2025 01:30;WT 1;1.234,5;\"run\";TRUE;\r\n# shift change\r\n13.03.2025 01:30:00; WT2 ;−0,25;;n/a;";
    let american = "time\tid\tPower [kW]\tstate\tok\r3/13/25 12:30 AM\tWT 1\t1,234.5\trun\tTrue\r1741825800\tWT2\t-0.25\t\t\r";
    let utf16: Vec<_> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(load(clean, &[]).unwrap(), CLEAN);
    assert_eq!(load(saved, &["--zone=Europe/Oslo"]).unwrap(), CLEAN);
    assert_eq!(load(american, &[]).unwrap(), CLEAN);
    assert_eq!(load(utf16, &[]).unwrap(), CLEAN);
    let latin = b"Date,Clock,id,\xb0C\n13 Mar 2025,02:30+02,a,1\n";
    assert!(load(latin, &["--time=Date,Clock"]).unwrap_err().to_string().contains("--encoding"));
    assert_eq!(
        load(latin, &["--time=Date,Clock", "--encoding=windows-1252"]).unwrap(),
        "t,id=a °C=1 1741825800000000000\n"
    );
}

#[test]
fn what_is_ambiguous_is_refused_with_its_flag_unless_any_row_settles_it() {
    let dates = format!("time,id,v\n{}", "01/02/2025,a,1\n".repeat(50_000));
    let refusal = load(&dates, &[]).unwrap_err().to_string();
    assert!(refusal.starts_with("line 2: ") && refusal.contains("--date-order"), "{refusal}");
    assert!(load(&dates, &["--date-order=dmy"]).unwrap().starts_with("t,id=a v=1 1738368000000000000\n"));
    assert!(
        load(format!("{dates}01/13/2025,a,1"), &[]).unwrap().starts_with("t,id=a v=1 1735776000000000000\n")
    );

    let numbers = format!("time;id;v\n{}2025-01-01;a;1.234\n", "2025-01-01;a;7\n".repeat(50_000));
    assert!(load(&numbers, &[]).unwrap_err().to_string().contains("--decimal"));
    assert!(load(format!("{numbers}2025-01-01;a;1,5"), &[]).unwrap().contains("v=1234 "));
    assert!(load(numbers.replace(';', ","), &[]).unwrap().contains("v=1.234 "));
}

#[test]
fn the_whole_file_decides_and_only_its_rows_of_numbers_do() {
    let flag = |file: &str| load(file, &[]).unwrap_err().to_string();
    let lead = "01/01/2025\ta\t0\n".repeat(50_000);
    assert!(flag(&format!("time\tid\tv\n{lead}01/02/2025\ta\t1")).contains("--date-order"));
    assert!(flag(&format!("time\tid\tv\n{lead}01/01/2025\ta\t1,250")).contains("--decimal"));
    assert!(flag("time,id,v\n03/01/2025,a,1\n30/03/2025,a,1,2\n").contains("--date-order"));
    let readings = |delimiter: &str, rows: &[&str]| {
        let rows: String = rows.iter().map(|row| format!("2025-01-01|a|{row}\n")).collect();
        format!("time|id|v|w\n{rows}").replace('|', delimiter)
    };
    for (delimiter, rows, value) in [
        (",", &["50.012|ok", "50.013|\"3,7\"", "50.014|ok"][..], Some("50.012")),
        (",", &["\"1,250\"|7.5"], None),
        (",", &["\"1,250\"|7", "7.5|7"], Some("1250")),
        (";", &["1.250|7,5"], None),
        (";", &["1.250|7", "7,5|7"], Some("1250")),
        (";", &["50.012|7.5"], Some("50.012")),
        ("\t", &["50,012|7,5"], Some("50.012")),
        ("\t", &["1.250|1", "1.250|1", "1.250|1", "980,5|1", "1.234,5|1"], Some("1250")),
        ("\t", &["50.012|1", "50.013|1", "1.234,5|1"], None),
        ("\t", &["1.250|7.5", "1.250|7.5", "980,5|7.5"], None),
        ("\t", &["50.012|3,7"], None),
        (";", &["50.012|1", "50.013|1", "3,7|1"], None),
        ("\t", &["1.250|1", "980|1", "1.250.000|1"], None),
    ] {
        match (load(readings(delimiter, rows), &[]), value) {
            (Ok(sent), Some(value)) => assert!(sent.starts_with(&format!("t,id=a v={value},")), "{sent}"),
            (Err(error), None) => assert!(error.to_string().contains("--decimal"), "{error}"),
            other => panic!("{rows:?} gave {other:?}"),
        }
    }
}

#[test]
fn what_may_be_a_version_is_not_guessed_to_be_a_number() {
    let file = |cells: &[String], other: &str| {
        cells
            .iter()
            .fold("time;id;v;w\n".to_owned(), |file, cell| format!("{file}2025-01-01;a;{cell};{other}\n"))
    };
    let counted = |count: u32| Vec::from_iter((0..count).map(|step| format!("1.100.{}", 200 + step)));
    for other in ["7", "7,5"] {
        let versions = file(&[counted(3), counted(3)].concat(), other);
        assert!(load(&versions, &[]).unwrap_err().to_string().contains("--strings"));
        assert!(load(&versions, &["--strings=v"]).unwrap().contains(r#"v="1.100.200""#));
        assert!(load(&versions, &["--decimal=comma"]).unwrap().contains("v=1100200,"));
        let starting = file(&[vec!["0".into(); 2], counted(3)].concat(), other);
        let growing = file(&[vec!["0".into(), "980".into()], counted(3)].concat(), other);
        assert_eq!(load(&growing, &[]).is_ok(), other == "7,5");
        assert!(load(&starting, &[]).unwrap_err().to_string().contains("--strings"));
        let mostly_small = (0..30).map(|step| step.to_string()).chain(counted(1)).collect();
        for readings in [counted(30), mostly_small, vec!["1.100.200".into(), "1.100.200,5".into()]] {
            assert!(load(file(&readings, other), &[]).unwrap().contains("v=1100200,"));
        }
    }
}

#[test]
fn times_with_a_second_reading_are_refused_and_their_ordinary_neighbours_are_not() {
    let file =
        |times: &[&str]| times.iter().fold("time,id,v\n".to_owned(), |file, time| file + time + ",a,1\n");
    for (times, cause) in [
        (&["25-03-01", "25-03-02"][..], "ymd"),
        (&["25/03/01", "25/03/02"], "ymd"),
        (&["25-03-01 10:00"], "ymd"),
        (&["2025030114", "2025030115"], "--precision"),
        (&["2503011430"], "--precision"),
        (&["2025-03-01 04:00-05:00", "2025-03-01 05:00-06:00"], "period"),
        (&["2025-03-01 14.25", "2025-03-01 14.5"], "decimal"),
    ] {
        assert!(load(file(times), &[]).unwrap_err().to_string().contains(cause), "{times:?}");
    }
    for (times, flags) in [
        (&["01/03/25", "13/03/25"][..], &[][..]),
        (&["01.03.25"], &[]),
        (&["25-03-01"], &["--date-order=ymd"]),
        (&["1740787200", "1741011200"], &[]),
        (&["2025-02-28 19:00-05:00", "2025-03-01 04:00-05:00", "2025-03-01 05:00-05:00"], &[]),
        (&["2025-03-01 00.00", "2025-03-01 14.25"], &[]),
    ] {
        let sent = load(file(times), flags).unwrap();
        assert!(sent.starts_with("t,id=a v=1 1740787200000000000\n") && !sent.contains(':'), "{sent}");
    }
}

#[test]
fn a_stray_quote_or_byte_costs_its_own_line_wherever_a_block_ends() {
    let odd = "1741825800,a,\"big gust\r\n1741825801,a,ok\r\n\0\r\n1741825802,a,pipe 5\"\r\n1741825803,a, \" é\"\"\r\n\" \r\n";
    let sent = "t,id=a s=\"ok\" 1741825801000000000\nt,id=a s=\"pipe 5\\\"\" 1741825802000000000\n\
                t,id=a s=\" é\\\"\r\n\" 1741825803000000000\n";
    for before_end in 0..=odd.len() {
        let title = "x".repeat((64 << 10) - "\ntime,id,s\n".len() - before_end);
        let loaded = load(format!("{title}\ntime,id,s\n{odd}late,a,b"), &[]).unwrap();
        let refused = loaded.strip_prefix(sent).expect(&loaded).lines().map(|line| &line[..2]);
        assert_eq!(Vec::from_iter(refused), ["3:", "5:", "9:"]);
    }
}

#[test]
fn bad_rows_are_reported_by_line() {
    let file = "time,id,v,n,s\r\n\r\n2025-01-01,a,1,2.0,\"x\r\ny\"\r\n2025-01-01,b,Bad,,\r\n45658,c,1,,\r\n2025-01-01,d,1,2.5,\r\n\
                2025-01-01,e,1\r\n2025-01-01,f,9007199254740993,,\r\n2025-01-01,g,1,,\"open\r\n2025-01-01,h,1,,\r\n";
    let loaded = load(file, &[]).unwrap();
    let (sent, refused) = loaded.split_once("000\nt,id=h v=1 1735689600000000000\n").unwrap();
    assert_eq!(sent, "t,id=a v=1,n=2i,s=\"x\r\ny\" 1735689600000000");
    let expected = [
        (5, "not a number"),
        (6, "--precision"),
        (7, "whole"),
        (8, "3 cells"),
        (9, "--integers"),
        (10, "never closed"),
    ];
    assert_eq!(refused.lines().count(), expected.len(), "{refused}");
    for (refusal, (line, cause)) in refused.lines().zip(expected) {
        assert!(refusal.starts_with(&format!("{line}: ")) && refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_batch_may_overtake_those_before_it_up_to_one_whose_row_it_repeats() {
    let repeats = [(10_000, 5), (20_000, 6), (40_000, 40_001)];
    let row = |number: u32| {
        format!(
            "{},a,1\n",
            1_741_825_800 + repeats.iter().find(|it| it.0 == number).map_or(number, |it| it.1)
        )
    };
    let mut batches = Vec::new();
    read_steps("time,id,v\n".to_owned() + &(0..50_000).map(row).collect::<String>(), &[], &mut |step| {
        batches.extend(if let Step::WriteTable(it) = step {
            Some((it.numbers.of(0), it.apart))
        } else {
            None
        });
        Ok(())
    })
    .unwrap();
    assert_eq!(batches, [(2, 7), (4949, 0), (14842, 1), (34627, 7)]);
}

#[test]
fn usual_and_unusual_spellings_of_a_time_agree() {
    let clocks = [
        "14:30:05.25Z",
        "14:30:05,250",
        "16:30:05.250000000+02:00",
        "02:30:05.25 PM",
        "14:30:05.2500000001 UTC",
    ];
    let file: String = clocks.iter().map(|clock| format!("2025-03-01 {clock};a;1\n")).collect();
    assert_eq!(
        load(format!("time;id;v\n{file}"), &[]).unwrap(),
        "t,id=a v=1 1740839405250000000\n".repeat(5)
    );
    for clock in ["25:00", "14:61:00", "14:30:05.", "14:30:05Q"] {
        assert!(
            load(format!("time,id,v\n2025-03-01 {clock},a,1"), &[]).unwrap().contains("is not a time"),
            "{clock}"
        );
    }
}

#[test]
fn an_hour_that_clocks_repeat_keeps_both_passes_in_either_order() {
    let rows = ["01:30,a,1", "02:00,a,2", "02:30,a,3", "02:00,a,4", "02:30,a,5", "03:00,a,6"]
        .map(|row| format!("2025-10-26 {row}\n"));
    for file in [rows.concat(), rows.iter().rev().cloned().collect()] {
        let loaded = load(format!("time,id,v\n{file}2025-03-30 02:30,a,0"), &["--zone=Europe/Oslo"]).unwrap();
        for step in 0..6 {
            assert!(
                loaded.contains(&format!("v={} {}000000000\n", step + 1, 1_761_435_000 + 1800 * step)),
                "{loaded}"
            );
        }
        assert!(loaded.ends_with("8: clocks in Europe/Oslo skipped this time\n"));
    }
}

#[test]
fn gaps_in_hourly_rows_do_not_move_the_second_pass() {
    let (early, late) = (1_761_436_800, 1_761_440_400);
    for (rows, time) in [
        (&["2:00,a,,", "2:00,a,7,"][..], late),
        (&["1:00,a,1,1", "2:00,a,,1", "2:00,a,7,"], late),
        (&["3:00,a,1,1", "2:00,a,,", "2:00,a,7,", "1:00,a,1,1"], early),
        (&["1:00,a,1,", "1:00,a,,1", "2:00,a,,", "2:00,a,,1", "2:00,a,7,", "2:00,a,,1"], late),
        (&["1:00,a,,1", "1:00,a,1,", "2:00,a,,", "2:00,a,7,", "2:00,a,,1", "2:00,a,1,"], early),
        (&["1:00,a,,1", "1:00,a,1,", "2:00,a,,1", "2:00,a,7,"], early),
    ] {
        let file =
            rows.iter().fold("time,id,v,w\n".to_owned(), |file, row| file + "2025-10-26 0" + row + "\n");
        let loaded = load(file, &["--zone=Europe/Oslo"]).unwrap();
        assert!(loaded.contains(&format!("v=7 {time}000000000\n")), "{rows:?}: {loaded}");
    }
}

#[test]
fn any_cut_of_a_repeated_hour_is_saved_at_its_instants_or_refused() {
    // Every 15 minutes from 01:00 to 03:45 in Oslo. The steps 4 to 11 are the two passes. `b` has few rows.
    let instant = |step: i64| 1_761_433_200 + 900 * step;
    let local =
        |step| chrono::DateTime::from_timestamp(instant(step), 0).unwrap().with_timezone(&Tz::Europe__Oslo);
    let rows_of = |step| {
        let ids = if step == 9 { &["a", "b"][..] } else { &["a"] };
        ids.iter().map(move |id| (format!("{},{id},{step}\n", local(step).naive_local()), step))
    };
    let is_right = |rows: &[(String, i64)], flags: &[&str]| {
        let file = rows.iter().fold("time,id,v\n".to_owned(), |file, row| file + &row.0);
        let loaded = load(file, &[&["--zone=Europe/Oslo"], flags].concat())?;
        let meant = |step| format!("v={step} {}000000000", instant(step));
        anyhow::Ok(
            loaded.lines().count() == rows.len()
                && loaded.lines().zip(rows).all(|(it, row)| it.ends_with(&meant(row.1))),
        )
    };
    for (from, to) in (0..16).flat_map(|from| (from..16).map(move |to| (from, to))) {
        let mut rows: Vec<_> = (from..=to).flat_map(rows_of).collect();
        for _ in 0..2 {
            match is_right(&rows, &[]) {
                Ok(is_right) => assert!(is_right, "{rows:?}"),
                Err(refusal) => {
                    assert!(
                        from >= 4 && to < 12 && refusal.to_string().contains("--repeated-hour"),
                        "{rows:?}"
                    );
                    let flag = if to < 8 { "--repeated-hour=first" } else { "--repeated-hour=second" };
                    assert!(from < 8 && to >= 8 || is_right(&rows, &[flag]).unwrap(), "{rows:?}");
                }
            }
            rows.reverse();
        }
    }
    let mut sorted: Vec<_> = (0..16).flat_map(rows_of).filter(|row| row.0.contains(",a,")).collect();
    sorted.sort_by_key(|row| local(row.1).naive_local());
    assert!(is_right(&sorted, &[]).is_err() && is_right(&sorted, &["--repeated-hour=both"]).unwrap());
}

#[test]
fn ticks_are_not_taken_for_nanoseconds() {
    let file = "time,id,v\n638763840000000000,a,1";
    assert!(load(file, &[]).unwrap().starts_with("2: 638763840000000000 may be .NET's ticks"));
    assert_eq!(load(file, &["--precision=ns"]).unwrap(), "t,id=a v=1 638763840000000000\n");
}

#[test]
fn a_later_header_is_told_from_units_and_from_a_row_without_its_time() {
    let row = "2025-01-01,a,1,2\n";
    for (before, line, is_header) in [
        ("", "time,id,rpm,kw", true),
        ("", "time,id,kw,volts", true),
        (row, "time,site,volts,amps", true),
        (row, "stamp,id,volts,kw", true),
        (row, ",time,volts,amps", true),
        (row, ",id,rpm,kw", true),
        ("", "time,name,W,1/min", false),
        ("", "UTC,,rpm,rpm", false),
        (row, "N/A,rpm,,", false),
    ] {
        let loaded = load(format!("time,id,kw,rpm\n{before}{line}\n{row}"), &[]).unwrap();
        assert_eq!(loaded.contains("header with other columns"), is_header, "{line}: {loaded}");
    }
}

#[test]
fn rows_are_not_saved_under_a_line_that_may_be_their_header() {
    let row = "2025-01-01,a,1,2\n";
    let emptied = format!("{row}time,id,kw,rpm\n");
    for (before, line, is_in_doubt) in [
        (row, "Timestamp,site,wind,direction", true),
        (row, "Zeit,Ort,V,A", true),
        (row, ",site,wind,direction", true),
        (row, "Timestamp,site,value,value", true),
        (row, "Date/Time,site,10,80", true),
        ("", "Timestamp,site,wind,direction", true),
        ("", "time,id,Wind [m/s],Direction [°]", true),
        ("", "time,id,V1,V2", true),
        ("", "ts,site,风速,风向", true),
        ("", "ts,site,wind,Hz\nUTC,name,m/s,1/s", true),
        (&emptied, "time,site,wind,direction", true),
        ("", "TS,name,Volts,Deg C", false),
        ("", "TS,name,RN,W/m^2", false),
        ("", "time,id,°C,%", false),
        ("", "time,id,[furlongs],µg/m³", false),
        ("", "UTC,name,furlongs,fortnights", false),
        ("", ",,Avg,Max", false),
        ("", ",name,Avg,Max", false),
        ("", "Timestamp,text,float,float", false),
        (row, "Time error,a,3,4", false),
        (row, ",a,3,4", false),
        (row, "Total,a,3,4", false),
        (row, "Invalid Date,a,low,high", false),
        (row, "Restart,a,N/A,-", false),
        (row, "Error,a,Bad,Bad", false),
        (row, "Shift change,,,", false),
        (row, "# when,who,what,why", false),
    ] {
        let file = format!("time,id,kw,rpm\n{before}{line}\n2025-01-02,a,7,8\n");
        let loaded = load(&file, &[]).unwrap();
        assert_eq!(loaded.contains("--one-header"), is_in_doubt, "{line}: {loaded}");
        assert_eq!(loaded.contains("kw=7"), !is_in_doubt, "{line}: {loaded}");
        assert!(load(&file, &["--one-header"]).unwrap().contains("kw=7"), "{line}");
    }
    let events = |line| load(format!("time,id,s\n2025-01-01,a,on\n{line}\n2025-01-02,a,off\n"), &[]).unwrap();
    assert!(events("unknown,b,idle").contains("s=\"off\""));
    assert!(!events("Timestamp,site,mode").contains("s=\"off\""));
}

#[test]
fn a_line_is_judged_by_what_each_column_holds() {
    for (file, last) in [
        ("time,id,s\n2025-01-01,a,\nlater,a,on\n2025-01-02,a,off\n", "s=\"off\""),
        ("time,id,s\nearlier,a,on\n2025-01-02,a,off\n", "s=\"off\""),
        ("time,id,power,speed\nlocal,name,kW,rpm\n2025-01-01,a,NaN,NaN\n2025-01-02,a,7,8\n", "power=7"),
    ] {
        let loaded = load(file, &[]).unwrap();
        assert!(loaded.contains(last) && !loaded.contains("--one-header"), "{file}: {loaded}");
    }
    let renamed = "time,id,kw,s\n2025-01-01,a,NaN,on\nZeit,Ort,Wind,Modus\n2025-01-02,a,7,off\n";
    assert!(!load(renamed, &[]).unwrap().contains("kw=7"));
}

#[test]
fn a_line_is_a_row_only_if_its_words_fit_the_columns_on_both_sides() {
    let rows = |cells: &[&str]| cells.iter().map(|it| format!("2025-01-01,a,{it}\n")).collect::<String>();
    for (above, line, below, is_header) in [
        (&["1", "2"][..], "hour,False,True", &["3"][..], true),
        (&["0", "idle", "idle"], ",a,idle", &["idle"], false),
        (&["true", "idle", "idle"], ",a,idle", &["idle"], false),
        (&["true", "false"], "pending,a,true", &["true"], false),
        (&["true", "false"], "Zeit,Ort,Tür", &["true"], true),
        (&["1", "offline", "offline"], "Zeit,Ort,Spannung", &["230"], true),
        (&["1"], "Zeit,Ort,Modus", &["on", "off", "on"], true),
    ] {
        let loaded = load(format!("time,id,s\n{}{line}\n{}", rows(above), rows(below)), &[]).unwrap();
        assert_eq!(loaded.contains("--one-header"), is_header, "{line}: {loaded}");
    }
}
