/** The election file while it is being edited. */
import { ask, explain, type Content, type Draft, type Edit, type Value, type Values } from "./api.ts";
import { tablesOf } from "./settings.ts";

/** Text that was typed in the form, and that the draft has not taken. It has a `path` until its field may have moved. */
export interface Refused {
  readonly label: string;
  readonly text: string;
  readonly path?: string;
}

/** Returns the path of each list in which some place no longer holds the table that it did. */
function reorderedLists(before: Values = {}, after: Values = {}, prefix = ""): string[] {
  const nameOf = (table?: Values) => JSON.stringify(table?.title || table?.name || table);
  return Object.keys(before).flatMap((key) => {
    const [was, now, path] = [tablesOf(before[key]), tablesOf(after[key]), `${prefix}${key}/`];
    if (was.some((table, i) => nameOf(table) !== nameOf(now[i]))) return [path];
    return was.flatMap((table, i) => reorderedLists(table, now[i], `${path}${i}/`));
  });
}

export class Editor {
  /** Why a step has failed, until the officer has read that. */
  failure = "";
  /** What is typed in the file's own text, until it is in `draft`. */
  typed?: string;
  /** Whether a field holds something that is not in `draft` yet. */
  typing = false;
  refused: readonly Refused[] = [];
  private earlier: Draft[] = [];
  private waiting = 0;
  /** The path of each list in which a table has been removed or moved, in order. */
  private readonly reordered: string[] = [];
  private queue = Promise.resolve();

  private constructor(
    private stored: Content,
    public draft: Draft,
    private readonly onChange: () => void,
  ) {}

  static async open(onChange: () => void): Promise<Editor> {
    const stored = await ask("open", null);
    return new Editor(stored, await ask("edit", stored), onChange);
  }

  get unsaved(): boolean {
    const pending = this.typing || this.waiting > 0 || this.refused.length > 0;
    return pending || (this.typed ?? this.draft.text) !== this.stored.text;
  }

  get canUndo(): boolean {
    return this.earlier.length > 0;
  }

  /** Notes what the officer is in the middle of. */
  note(state: Partial<Pick<Editor, "failure" | "typed" | "typing" | "refused">>): void {
    Object.assign(this, state);
    this.onChange();
  }

  edit(edits: readonly Edit[] | Promise<readonly Edit[]>): Promise<void> {
    const seen = this.reordered.length;
    return this.inTurn(async () => this.apply(await edits, seen));
  }

  /** Sets a value from what was typed in its field. If that fails, the text is kept. */
  enter(entered: Required<Refused>, value?: Value): Promise<void> {
    const seen = this.reordered.length;
    return this.inTurn(async () => {
      this.refused = this.refused.filter(({ path }) => path !== entered.path);
      try {
        await this.apply([{ do: "set", path: entered.path, value }], seen);
      } catch (error) {
        const path = this.hasMoved(entered.path, seen) ? undefined : entered.path;
        this.refused = [...this.refused, { ...entered, path }];
        throw error;
      }
    });
  }

  /** Takes up what something else has written to the file, unless this page has work of its own. Saving that then fails. */
  async follow(): Promise<void> {
    const before = this.stored;
    const isIdle = () => !this.unsaved && this.stored === before;
    const stored = await ask("open", null);
    if (stored.version === before.version || !isIdle()) return;
    const draft = await ask("edit", stored);
    if (!isIdle()) return;
    this.stored = stored;
    this.draft = draft;
    this.earlier = [];
    this.onChange();
  }

  /** Makes `typed` the draft. */
  readTyped(): Promise<void> {
    return this.inTurn(async () => {
      const { typed } = this;
      if (typed === undefined) return;
      const next = await ask("edit", { text: typed });
      this.noteMoves(next);
      this.take(next);
      if (this.typed === typed) this.typed = undefined;
    });
  }

  undo(): Promise<void> {
    return this.inTurn(() => {
      const next = this.earlier.pop() ?? this.draft;
      this.noteMoves(next);
      this.draft = next;
    });
  }

  save(): Promise<void> {
    return this.inTurn(async () => {
      this.stored = await ask("save", { text: this.typed ?? this.draft.text, version: this.stored.version });
    });
  }

  /** Paths name tables by their places, so it refuses edits in a list that was reordered after what the officer had `seen`. */
  private async apply(edits: readonly Edit[], seen: number): Promise<void> {
    const isStale = ({ path }: Edit) => this.hasMoved(path, seen);
    if (edits.some(isStale)) throw new Error("that list was changing, so your last edit was not made");
    this.take(await ask("edit", { text: this.draft.text, edits }));
    const shifts = edits.filter((edit) => edit.do === "remove" || edit.do === "raise");
    this.reordered.push(...shifts.map(({ path }) => path.replace(/\d+$/, "")));
    if (edits.some((edit) => edit.do !== "set")) this.detach();
  }

  private hasMoved(path: string, seen: number): boolean {
    return this.reordered.slice(seen).some((list) => path.startsWith(list));
  }

  /** Notes the tables that move when the whole draft gives way to another. */
  private noteMoves(next: Draft): void {
    this.reordered.push(...reorderedLists(this.draft.values, next.values));
    this.detach();
  }

  private detach(): void {
    this.refused = this.refused.map(({ label, text }) => ({ label, text }));
  }

  private take(next: Draft): void {
    if (next.text !== this.draft.text) this.earlier.push(this.draft);
    this.draft = next;
  }

  /** Each step starts from the text that the one before it has left. */
  private inTurn(step: () => Promise<void> | void): Promise<void> {
    this.waiting++;
    this.onChange();
    this.queue = this.queue
      .then(step)
      .catch((error: unknown) => this.note({ failure: explain(error) }))
      .finally(() => {
        this.waiting--;
        this.onChange();
      });
    return this.queue;
  }
}
