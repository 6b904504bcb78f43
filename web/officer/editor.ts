/** The election file while it is being edited. */
import { ask, explain, type Content, type Draft, type Edit } from "./api.ts";

export class Editor {
  /** Why a step has failed, until the officer has read that. */
  failure = "";
  /** What is typed in the file's own text, until it is in `draft`. */
  typed?: string;
  /** Whether a field holds something that is not in `draft` yet. */
  typing = false;
  private readonly earlier: Draft[] = [];
  private waiting = 0;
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
    return this.typing || this.waiting > 0 || (this.typed ?? this.draft.text) !== this.stored.text;
  }

  get canUndo(): boolean {
    return this.earlier.length > 0;
  }

  /** Notes what the officer is in the middle of. */
  note(state: Partial<Pick<Editor, "failure" | "typed" | "typing">>): void {
    Object.assign(this, state);
    this.onChange();
  }

  edit(edits: readonly Edit[] | Promise<readonly Edit[]>): Promise<void> {
    return this.inTurn(async () => this.take(await ask("edit", { text: this.draft.text, edits: await edits })));
  }

  /** Makes `typed` the draft. */
  readTyped(): Promise<void> {
    return this.inTurn(async () => {
      const { typed } = this;
      if (typed === undefined) return;
      this.take(await ask("edit", { text: typed }));
      if (this.typed === typed) this.typed = undefined;
    });
  }

  undo(): Promise<void> {
    return this.inTurn(() => {
      this.draft = this.earlier.pop() ?? this.draft;
    });
  }

  save(): Promise<void> {
    return this.inTurn(async () => {
      this.stored = await ask("save", { text: this.typed ?? this.draft.text, version: this.stored.version });
    });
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
