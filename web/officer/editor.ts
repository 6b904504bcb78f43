/**
 * The election file while it is being edited. `text` is the one source of truth: every edit starts from it, Save writes
 * it, and it is called saved only while the file holds it. All else that the page shows is the command's reading of it.
 */
import { explain, type Ask, type Content, type Draft, type Edit, type Value, type Values } from "./api.ts";
import { tablesOf } from "./settings.ts";

/** Text that was typed in the form, and that the draft has not taken. It has a `path` until its field may have moved. */
export interface Refused {
  readonly label: string;
  readonly text: string;
  readonly path?: string;
}

/** Returns the path of each list in which some place no longer holds the table that it did. */
function reorderedLists(before: Values = {}, after: Values = {}, prefix = ""): string[] {
  const nameOf = (table?: Values) => JSON.stringify(table?.title || table?.name || table?.tag || table);
  return Object.keys(before).flatMap((key) => {
    const [was, now, path] = [tablesOf(before[key]), tablesOf(after[key]), `${prefix}${key}/`];
    if (was.some((table, i) => nameOf(table) !== nameOf(now[i]))) return [path];
    return was.flatMap((table, i) => reorderedLists(table, now[i], `${path}${i}/`));
  });
}

export class Editor {
  /** Why a step has failed, until the officer has read that. */
  failure = "";
  /** Why the latest Save has failed, for as long as something is unsaved. */
  saveFailure = "";
  private current: string;
  /** Whether a field holds something that is not in `text` yet. */
  typing = false;
  refused: readonly Refused[] = [];
  /** The text of a Save that has failed, and that the file may hold all the same, until the next Save. */
  private attempted?: string;
  private earlier: Draft[] = [];
  private waiting = 0;
  /** The path of each list in which a table has been removed or moved, in order. */
  private readonly reordered: string[] = [];
  private queue = Promise.resolve();

  private constructor(
    readonly ask: Ask,
    /** Whether each edit is saved by itself. */
    readonly savesAlone: boolean,
    private stored: Content,
    private reading: Draft,
    private readonly onChange: () => void,
  ) {
    this.current = stored.text;
  }

  static async open(ask: Ask, savesAlone: boolean, onChange: () => void): Promise<Editor> {
    const stored = await ask("open", null);
    return new Editor(ask, savesAlone, stored, await ask("edit", stored), onChange);
  }

  /** That of the text which the file holds. */
  get version(): string {
    return this.stored.version;
  }

  get text(): string {
    return this.current;
  }

  /** What the command makes of `text`, once it has read it. */
  get draft(): Draft | undefined {
    return this.reading.text === this.text ? this.reading : undefined;
  }

  /** The mistakes that the command last found. They stay in view while the officer mends the text. */
  get problems(): Draft["problems"] {
    return this.reading.problems;
  }

  /** Whether the text was too broken for the form when the command last read it. */
  get formless(): boolean {
    return !this.reading.values;
  }

  get busy(): boolean {
    return this.waiting > 0;
  }

  get unsaved(): boolean {
    const isStored = this.attempted === undefined && this.text === this.stored.text;
    return this.typing || this.busy || this.refused.length > 0 || !isStored;
  }

  get canUndo(): boolean {
    return this.earlier.length > 0 || !this.draft;
  }

  /** Notes what the officer is in the middle of. */
  note(state: Partial<Pick<Editor, "failure" | "saveFailure" | "typing" | "refused">>): void {
    Object.assign(this, state);
    if (!this.unsaved) this.saveFailure = "";
    this.onChange();
  }

  /** Takes what the officer has typed in the file's own text. */
  write(text: string): void {
    this.current = text;
    this.note({});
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
    const stored = await this.ask("open", null);
    if (stored.version === before.version || !isIdle()) return;
    const draft = await this.ask("edit", stored);
    if (!isIdle()) return;
    this.stored = stored;
    this.reading = draft;
    this.earlier = [];
    this.write(draft.text);
  }

  /** Has the command read `text`, unless it has. */
  read(): Promise<void> {
    return this.inTurn(async () => {
      if (this.draft) return;
      const next = await this.ask("edit", { text: this.text });
      this.noteMoves(next);
      this.take(next);
    });
  }

  undo(): Promise<void> {
    return this.inTurn(() => {
      const next = (this.draft && this.earlier.pop()) ?? this.reading;
      this.noteMoves(next);
      this.reading = next;
      this.write(next.text);
    });
  }

  /** The messages in view go, since the officer has seen them, and Save has its own. */
  save(): Promise<void> {
    this.note({ failure: "", saveFailure: "" });
    return this.store();
  }

  private store(): Promise<void> {
    return this.inTurn(async () => {
      try {
        await this.settle();
        this.attempted = this.text;
        this.stored = await this.ask("save", { text: this.text, version: this.stored.version });
        this.attempted = undefined;
      } catch (error) {
        this.saveFailure = explain(error);
      }
    });
  }

  /** Finds out whether a failed Save reached the file, since only its answer may have been lost. */
  private async settle(): Promise<void> {
    if (this.attempted === undefined) return;
    const stored = await this.ask("open", null);
    if (stored.text === this.attempted) this.stored = stored;
    this.attempted = undefined;
  }

  /** Paths name tables by their places, so it refuses edits in a list that was reordered after what the officer had `seen`. */
  private async apply(edits: readonly Edit[], seen: number): Promise<void> {
    const isStale = ({ path }: Edit) => this.hasMoved(path, seen);
    if (edits.some(isStale)) throw new Error("that list was changing, so your last edit was not made");
    const { text } = this;
    const next = this.draft && (await this.ask("edit", { text, edits }));
    if (!next || this.text !== text) throw new Error("the file's text has changed, so your last edit was not made");
    this.take(next);
    this.write(next.text);
    const shifts = edits.filter((edit) => edit.do === "remove" || edit.do === "raise");
    this.reordered.push(...shifts.map(({ path }) => path.replace(/\d+$/, "")));
    if (edits.some((edit) => edit.do !== "set")) this.detach();
  }

  private hasMoved(path: string, seen: number): boolean {
    return this.reordered.slice(seen).some((list) => path.startsWith(list));
  }

  /** Notes the tables that move when the whole draft gives way to another. */
  private noteMoves(next: Draft): void {
    this.reordered.push(...reorderedLists(this.reading.values, next.values));
    this.detach();
  }

  private detach(): void {
    this.refused = this.refused.map(({ label, text }) => ({ label, text }));
  }

  private take(next: Draft): void {
    if (next.text !== this.reading.text) this.earlier.push(this.reading);
    this.reading = next;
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
        if (this.savesAlone && !this.busy && !this.saveFailure && this.text !== this.stored.text) void this.store();
        this.note({});
      });
    return this.queue;
  }
}
