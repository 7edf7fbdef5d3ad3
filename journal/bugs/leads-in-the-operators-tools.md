# Leads in the operator's tools

Testers of the log and of the operator's tools, all models, noted these by reading, or saw them once.

| Lead | What came of it | Test, in tests/operate unless it says |
|---|---|---|
| `rekey --finish` replaces a link to the key, and leaves the old key at its target. | Real. The new key now waits beside the real file, and replaces that. | `a_change_of_key_ends_the_old_one_behind_a_link_and_no_file_ends_it_in_silence` |
| `propose from` an export that drops one of a member's two keys passes over that, and exits with 0. | Real. It is refused by name. | The same |
| `posts revoke` and `posts borrow` miss a name whose accents are saved apart. | Real. Both compose names first, as the venue file does. | `a_name_is_found_however_its_accents_are_saved` |
| An operator's edit takes a file of mode 640 from the node that owns it. | Real. It is [21.6](21.6-edit-still-locks-the-node-out.md). | crates/config/tests/owners.rs |
| [17.2](17.2-node-cannot-replace-its-own-files.md) also befalls `members` and the cursor's file. | One function replaces all three, and its fix lets any owner do so. | The same |
| `systemctl reload` fails while a node cannot keep its roster, since it runs `validate`. | Left as it is. The failure names a true fault, and the node still takes up a changed file within two seconds. | None |
