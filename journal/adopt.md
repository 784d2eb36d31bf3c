# Adopt: a name belongs to one machine

**Problem.** A clone of a storage node's device, started while the original was down, was taken for a move. Later commits went to the clone, and were lost to whoever
threw it away ([O1](bugs/O1-copy-erases-the-original.md)). A clone has every byte of the original, so nothing on the device can tell them apart.

**Our wrong guess.** We had concluded that only the address was left to go by, and that failed, since a new address is an ordinary event. But a new *machine* is not, and a machine has an id.

## The rule
A name's registration holds the id of the machine on which it first started. A node on another machine changes nothing in its folder. It enters itself as the name's *applicant*, says so in its log and in `status`,
and waits. `ledgerline adopt NAME` moves the name to the applicant's machine, and the node goes on. That goes for an empty folder too, since an empty disk under a name
takes the seats of the silent original, and ends recovery's [wait for it](silent-nodes.md).

| Option | Clone, original off | New address | Device plugged into another machine |
|---|---|---|---|
| A new address and a new folder need a word, as before | **Takes its place** | Starts | Starts |
| Any new address needs a word (tried earlier) | Refused | **Needs an operator** | Needs an operator |
| A new machine needs a word (built) | Waits | Starts | Needs `adopt` |

The check for a live namesake stays, and so does the folder's fingerprint, which catches a copy on the same machine. `adopt` counts as the word for a copied folder too, so a move takes one command.

## Which id
| Source | Used | Why |
|---|---|---|
| `LEDGERLINE_MACHINE_ID` | Yes, and it overrules the rest | A container has no lasting id of its own, and may move between hosts. |
| The firmware's `product_uuid` | Yes | No image of a disk has it. Only root can read it, so the shipped unit passes it as a credential. |
| `/etc/machine-id` | Yes | Anyone can read it, and it differs when a data device is moved or cloned alone. A clone of the whole image may keep it. |
| A network card's address | No | Some clouds derive it from the IP address, and cards come and go. |
| A cloud's instance id | No | Asking for it makes a start depend on a service. Its cached copy changes when that service fails at boot, as it may after a power cut. |

All three are kept as digests, and only those that both machines show are compared. So starting once as root and once as a user needs no command. With none in common, the command is asked for.

## Choices
- **The node applies, and the command approves.** A command that read the id itself would have to run on the new machine, in the node's own environment. One that only released the name would give it to whichever clone came first.
- **The node waits, and does not exit,** so one command is enough. Of two that wait, the later to start is the applicant, and `adopt` prints its address.
- **Each write of a starting node to its registration checks the binding again.** A node can wait for hours between its verdict and its registration, and must not condemn a disk that has moved meanwhile.
- **A name without a machine is bound at its next start.** So older volumes, and rebuilt metadata, need no operator.
- **A cluster that reaches its own embedded store over loopback binds nothing,** unless it is given an id. The store goes wherever its folder goes, so a copy has no original to harm. The pinned sample volumes are such clusters.
- **Database nodes are not bound.** They keep no data, so a clone that becomes the writer loses nothing.

## What it costs
One command for each replaced machine, and an id for each container. A clone still passes if it shows the same ids: it was given the same one, or it has a copy of `/etc/machine-id` and cannot read the firmware's,
or the machine shows none, of which the node warns. So does the first start after an upgrade or a rebuild. The earlier defences then apply, and `namesakes.rs` tests them on such clones.
Metadata from before an `adopt` gives the name back to the old machine until the running node registers again. The unit's two lines for the credential have not been run under systemd.

## Verdicts apart from gathering
`boot` had been one function of verdicts, waits and writes, and this would have added to it. The verdicts are now two functions without I/O, `trust::name::judge` and `trust::disk::judge`,
and `rules/starting.rs` tests them as tables. A disk that is already condemned is now loaded before it is judged, which costs one more replay of its journal and makes the facts the same for every verdict.

## Tests
`sim/tests/scenarios/adoption.rs`; the fault `replace_machine` in the random schedules, with the planted bug `41-let-any-machine-use-a-name`;
`a_storage_node_starts_on_another_machine_only_once_it_is_adopted` with real processes; and `new-addresses` in `checks/promises`.
