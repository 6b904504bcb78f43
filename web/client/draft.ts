/** The marks that a member has made so far. */
import type { Class } from "../protocol/classes.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import { Layout, type Marks } from "../protocol/marks.ts";
import { Presence } from "./presence.ts";
import type { Wallet } from "./wallet.ts";

export class Draft {
  /** Whether the next person at this browser could open the wallet. The marks then last only while the member stays. */
  exposed = false;
  private loaded = false;
  private readonly blank: Marks;
  private packing?: { readonly contests: readonly number[]; readonly layout: Layout };
  readonly presence: Presence;

  constructor(
    private readonly election: Election,
    private readonly own: () => Class,
    private readonly wallet: Wallet,
    signal: AbortSignal,
  ) {
    this.blank = election.shapes.map(() => []);
    this.presence = new Presence(wallet.tag(), signal);
  }

  /** Follows a load of the wallet. */
  async load(): Promise<void> {
    if (this.wallet.get("receipt")) return;
    const sealed = this.sealed();
    if (sealed) await this.presence.find(sealed);
    if (this.loaded) return;
    this.loaded = true;
    const plain = sealed ? undefined : this.wallet.get("draft");
    // Such marks were made before the links were in the history, perhaps by someone else. No tab keeps this key.
    if (plain && this.exposed) await this.wallet.put(["draft", new Presence("", AbortSignal.abort()).seal(plain)]);
    else await this.storeAsDue();
  }

  /** Whether marks are stored that no open tab can read any more. */
  get gone(): boolean {
    return !!this.sealed() && !this.packed();
  }

  marks(): Marks {
    const packed = this.packed();
    const { contests, layout } = this.packer();
    const marks = [...this.blank];
    if (packed) layout.unpack(packed)?.forEach((marked, i) => (marks[at(contests, i)] = marked));
    return marks;
  }

  /** Packs marks as one number, so that their size tells nothing. */
  pack(marks: Marks): Uint8Array {
    const { contests, layout } = this.packer();
    return layout.pack(contests.map((contest) => at(marks, contest)));
  }

  /** It covers every contest, or the member's own if the page has only those. */
  private packer() {
    const { sheets, shapes } = this.election;
    const contests = sheets ? this.own().contests : [...shapes.keys()];
    if (this.packing?.contests.length !== contests.length)
      this.packing = { contests, layout: new Layout(contests.map((contest) => at(shapes, contest))) };
    return this.packing;
  }

  keep(marks: Marks): Promise<void> {
    const packed = this.pack(marks);
    return this.wallet.put(["draft", this.exposed ? this.presence.seal(packed) : packed]);
  }

  setExposed(exposed: boolean): Promise<void> {
    this.exposed = exposed;
    return this.storeAsDue();
  }

  /** Seals the stored marks if the wallet is exposed, and unseals them if it is not. */
  private async storeAsDue(): Promise<void> {
    if (this.own().elements === 0) return; // Nothing can be read without the sheet.
    if (this.packed() && this.exposed !== !!this.sealed()) await this.keep(this.marks());
  }

  private packed(): Uint8Array | undefined {
    const sealed = this.sealed();
    return sealed ? this.presence.open(sealed) : this.wallet.get("draft");
  }

  private sealed(): Uint8Array | undefined {
    const stored = this.wallet.get("draft");
    return stored?.length === this.pack(this.blank).length ? undefined : stored;
  }
}
