# A second crash beside a peer of 0.8.0 needs both peers

- **Found by** an independent tester of the store. 0.8.0 has it too.
- **It shows** if one peer is down, the other runs 0.8.0, and the process crashes again within milliseconds of using its memo. Keys get 503.
- **Cause.** `take_over_memo` notes the ticket that will follow its claim, and 0.8.0 draws that at random.
