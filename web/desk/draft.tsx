/** An election that is being written, and the last look before its call. */
import { useState } from "preact/hooks";
import type { Editor } from "../officer/editor.ts";
import { SaveBar, useEditor, Workshop } from "../officer/workshop.tsx";
import { Problems } from "../officer/writing.tsx";
import { Heading, Notice } from "../ui/parts.tsx";
import { askDraft, askEditor, type Office, type Overview } from "./api.ts";
import { Failure, Question } from "./parts.tsx";
import { electorate, rules, when } from "./words.ts";

const VIEWS = ["Write", "Ballot", "Call", "The file"] as const;

function CallView({ id, editor, office }: { id: string; editor: Editor; office: Office }) {
  // The question holds the version that the officer has read, so that nothing else can be called.
  const [version, setVersion] = useState<string>();
  const { manifest, preview } = editor.draft ?? {};
  const noun = manifest?.meeting ? "meeting" : "election";
  async function call(version: string) {
    location.replace(`#election/${await askDraft(id)("call", version)}`);
  }
  return (
    <div class="stack narrow">
      <Heading>Call the {noun}</Heading>
      {editor.problems && <Problems editor={editor} inForm={false} />}
      {manifest && (
        <div class="card">
          <p class="eyebrow">{office.title}</p>
          <h2 dir="auto">{manifest.title}</h2>
          <dl class="facts">
            <div>
              <dt>Opens</dt>
              <dd>
                {1000 * manifest.opens > Date.now()
                  ? when(manifest.opens, manifest.time_zone)
                  : "As soon as it is ready"}
              </dd>
            </div>
            <div>
              <dt>Closes</dt>
              <dd>{when(manifest.closes, manifest.time_zone)}</dd>
            </div>
          </dl>
          <p class="muted">{rules(office)}</p>
          <div class="actions">
            <button
              class="button primary"
              disabled={editor.unsaved || !!editor.problems}
              onClick={() => setVersion(editor.version)}
            >
              Call this {noun}
            </button>
          </div>
        </div>
      )}
      {preview && (
        <section class="card">
          <h2>All that will be signed</h2>
          <pre>{preview}</pre>
        </section>
      )}
      {version && (
        <Question
          title={`Call this ${noun}?`}
          yes="Call it"
          step={() => call(version)}
          onClose={() => setVersion(undefined)}
        >
          <p>
            The registrars will mail codes to {electorate(office)}. From then on the{" "}
            {manifest?.meeting ? "roll" : "ballot"} cannot be edited, and the call cannot be taken back.
          </p>
        </Question>
      )}
    </div>
  );
}

export function DraftScreen({ id, overview }: { id: string; overview: Overview }) {
  const { editor, unopened } = useEditor(askEditor(id), true);
  const [view, setView] = useState<(typeof VIEWS)[number]>("Write");
  const [isDeleting, setDeleting] = useState(false);
  const office = overview.offices.find((each) => id.startsWith(`${each.id}.`));
  const isMeeting = editor?.draft?.values?.meeting === true;
  const latest = overview.calls.find(({ draft }) => draft === id);
  async function remove() {
    await askDraft(id)("delete", null);
    location.replace("#");
  }
  const button = (next: typeof view, label: string) => (
    <button class="button primary" onClick={() => setView(next)}>
      {label}
    </button>
  );
  return (
    <>
      {editor && (
        <SaveBar editor={editor}>
          <nav class="tabs" aria-label="Draft">
            {VIEWS.filter((name) => !isMeeting || name !== "Ballot").map((name) => (
              <button key={name} aria-current={name === view} onClick={() => setView(name)}>
                {name}
              </button>
            ))}
          </nav>
        </SaveBar>
      )}
      <main class="wrap stack">
        {latest && (
          <Notice tone="warn">
            <p>
              {latest.stage === "refused" ? "The last call of this draft was refused." : "This draft has been called."}{" "}
              <a href={`#election/${latest.name}`}>See that call</a>
            </p>
          </Notice>
        )}
        <Failure error={unopened} />
        {!editor && !unopened && <p class="busy">Opening the draft…</p>}
        {editor && <Workshop editor={editor} view={view} powers={office} />}
        {editor && office && view === "Call" && <CallView {...{ id, editor, office }} />}
        {editor && view === "Write" && (
          <div class="spread narrow">
            {isMeeting ? button("Call", "Next: the call") : button("Ballot", "Next: see the ballot")}
            <button class="link" onClick={() => setDeleting(true)}>
              Delete this draft
            </button>
          </div>
        )}
        {editor && view === "Ballot" && <div class="actions">{button("Call", "Next: the call")}</div>}
        {isDeleting && (
          <Question title="Delete this draft?" yes="Delete it" step={remove} onClose={() => setDeleting(false)}>
            <p>Its texts and pictures cannot be brought back.</p>
          </Question>
        )}
      </main>
    </>
  );
}
