# The length of the manuals

The aim was about 30,000 words in `docs/`, with each fact once, and with no reason, limit, format or step lost. 0.5.0 had 47,800 by `wc -w`, and 4,500 more in its README, most of them known issues that now lie in `docs/`.
0.6 adds imports, exports, packages and the disk's protocol. **The aim is missed by a factor of two.**

## What is there

Counted at `15418f02`, without the addresses of links and the bars of tables.

| | Words of prose | Words of commands | Sentences and rows |
|---|---|---|---|
| Members | 8,450 | 720 | 570 |
| Operators | 17,780 | 1,750 | 1,240 |
| Architecture, internals, benchmarks, promises and known issues | 27,900 | 580 | 1,890 |

So the two manuals that users read have 28,700 words, and the rest is for contributors and for those who judge the store.

## What we tried

- **Cutting what stands twice.** We compared every sentence with every other, and listed those that share half of their words. Apart from paths and headings of tables, about 25 pairs are left in 3,700 sentences. Most are a summary in the README, a
  word of the glossary, or a promise beside the protocol that keeps it. Cutting them all would save under 400 words. This finds no fact that is told twice in other words.
- **Shorter sentences.** The mean is 15 words. With the commands kept, 30,000 words leave 7 for each, and readers already found the prose too terse.
- **Moving the lab's guide, the wire protocol and the protocols beside their code.** That takes about 18,000 words out of the folder, and saves no reader any. We did not.

What is left is to drop half of the facts. Nearly every sentence states a limit, a refusal or a step that a test checks, so the manuals can only get shorter as the product gets simpler.
