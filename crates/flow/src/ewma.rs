use std::time::Duration;

/// An exponentially weighted moving average, in which a new sample has one part in `PARTS`. It starts at zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ewma<const PARTS: u32>(Duration);

impl<const PARTS: u32> Ewma<PARTS> {
    pub fn record(&mut self, sample: Duration) {
        self.0 = (self.0 * (PARTS - 1) + sample) / PARTS;
    }

    pub fn get(self) -> Duration {
        self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sample_closes_its_part_of_the_gap() {
        let mut average = Ewma::<4>::default();
        let steps = [64, 64, 0].map(|millis| {
            average.record(Duration::from_millis(millis));
            average.get().as_millis()
        });
        assert_eq!(steps, [16, 28, 21]);
    }
}
