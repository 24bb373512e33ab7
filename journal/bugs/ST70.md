# ST70: two imported team messages can share an ID (open)

- **Found by:** an upgrade of real daemons from 0.2.0.
- **Symptom:** Two authors had written to one team in the same second, with the same Lamport clock. After the upgrade both messages have one ID, and `message delete` erases both.
- **Test:** None yet.
