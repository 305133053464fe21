# Bugs 1044, 1045, 1052 and 1053: guesses in a members' list

Each [earlier fix](bug-339-362-members-lists.md) of `roster.rs` added a guess, and three of these four bugs came from one.

| The guess | What it did | The rule now |
|---|---|---|
| The delimiter that gives the most headings wins, and a tie goes to the comma | `Name, first name;Email` made accounts of surnames (1045) | Two kinds of delimiter in the headings are refused. `--delimiter` settles it |
| Everything above the first known heading is a title | A member's cell "E-mail" dropped all members above it (1044) | A member's row is never wider than the true headings, so a row as wide above them is refused. So are headings with an `@` |
| Two cells that repeat headings make other headings | `member,paid` under `Member,Paid` was refused (1053) | The name must be a heading, or the names' heading must stand elsewhere beside another |
| A lone cell is a member, unless it has a colon, no letters, or another delimiter that is no comma in a name | Footers became accounts | Among several columns, a row without a delimiter is refused |

**Rejected:** judging the delimiter by the rows. In 1045's file both readings fit every row.

**Kept:** the tests for stray quotes, totals and `#`. They can only refuse. Refusing every cell of several lines would be a rule, but spreadsheets write postal addresses so.

**1052.** `visible_name` takes out Unicode's default-ignorable characters, but for joiners and variation selectors after a letter beyond ASCII, which Persian names need. Lists and providers' names pass through it. A name that an operator types is taken as it is: refusing those too was built, but then no test could show that the dashboard copes with such names, which older accounts may have.

**Also found:** the `csv` crate counts a record from the empty lines before it, so refusals named too early a line.

**Cost:** `Name;Street, number` now needs `--delimiter`, and a hand-typed row with only a name needs a comma. A title of one cell always passes, so in a list of one column with no heading, a member called "name" is still taken for it. The command prints the headings' line.
