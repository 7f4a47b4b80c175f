# A course over a sliding frame was refused

Test: `a_course_over_a_sliding_frame_has_the_points_of_that_frame`. Found by an independent tester of SQL's answers.

**How it showed.** 400, with a message about `retract_batch`.

**Cause.** Its accumulator could not give points up.

**Fix.** It can. Each row then costs a pass over its frame.
