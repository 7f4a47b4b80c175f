//! The databases, tables and columns that exist before a benchmark begins.

use windlass_load::data::{Rng, Zipf};

const GROUPS: [&str; 8] = ["WMET", "WTUR", "WROT", "WGEN", "WCNV", "WTRF", "WNAC", "MMXU"];
const QUANTITIES: [&str; 8] = ["HorWdSpd", "EnvTmp", "TotWh", "RotSpd", "BrgTmp", "PhV", "OilPres", "VibX"];

#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Catalog")]
pub struct Size {
    #[arg(long, default_value_t = 400)]
    pub databases: usize,
    #[arg(long, default_value_t = 80_000)]
    pub tables: usize,
    /// Live columns in all
    #[arg(long, default_value_t = 5_000_000)]
    pub columns: usize,
    /// How many columns each record of the history adds
    #[arg(long, default_value_t = 1)]
    pub columns_per_record: usize,
    /// Further records that leave nothing behind: tables that were dropped, and notes that were overwritten
    #[arg(long, default_value_t = 0)]
    pub churn: usize,
}

/// Tables are numbered by Zipf rank, the busiest first.
pub struct Estate {
    pub size: Size,
    databases: Vec<u16>,
    popularity: Zipf,
}

impl Estate {
    pub fn new(size: Size, seed: u64) -> Self {
        let (sizes, mut rng) = (Zipf::new(size.databases), Rng::new(seed, 0));
        // Counting from the quietest table, so that no database is left empty.
        let database =
            |from_end| if from_end < size.databases { from_end } else { sizes.draw(&mut rng) } as u16;
        let databases = (0..size.tables).rev().map(database).collect();
        Self { databases, popularity: Zipf::new(size.tables), size }
    }

    pub fn draw_table(&self, rng: &mut Rng) -> usize {
        self.popularity.draw(rng)
    }

    /// Draws from the tables of every other database: those that a raced storm hits, or those that it spares.
    pub fn draw_from_half(&self, rng: &mut Rng, hit: bool) -> usize {
        let in_half = |table: &usize| (self.databases[*table] % 2 == self.databases[0] % 2) == hit;
        let mut draws = std::iter::repeat_with(|| self.draw_table(rng));
        draws.find(|table| self.size.databases == 1 || in_half(table)).expect("the draws never end")
    }

    pub fn database(&self, table: usize) -> String {
        format!("grid_{:03}", self.databases[table])
    }

    pub fn table(&self, table: usize) -> String {
        format!("turbine_{table}")
    }

    /// How many columns every table starts with.
    pub fn width(&self) -> usize {
        self.size.columns.div_ceil(self.size.tables)
    }

    /// Column 0 is the tag `device`, and the rest are floats. Neighbouring tables differ in their names, so
    /// that checkpoints do not compress better than real ones would.
    pub fn column(&self, table: usize, index: usize) -> String {
        if index == 0 {
            return "device".into();
        }
        let mix = windlass_load::data::hash(table as u64, index as u64) as usize;
        format!("{}_{}{index}", GROUPS[mix % 8], QUANTITIES[mix / 8 % 8])
    }
}
