/** The officer's page, which `hustings officer page` serves to the officer's own computer. */
import { render } from "preact";
import { useState } from "preact/hooks";
import { ar } from "../locale/ar.ts";
import { de } from "../locale/de.ts";
import { es } from "../locale/es.ts";
import { fr } from "../locale/fr.ts";
import { pt } from "../locale/pt.ts";
import { Heading, Icon, Notice } from "../ui/parts.tsx";
import { TEXTS } from "../ui/text.tsx";
import { useListeners, useTask, useWatch } from "../ui/watch.ts";
import { ask, explain } from "./api.ts";
import { Ballot } from "./ballot.tsx";
import { Editor } from "./editor.ts";
import { ProgressView } from "./progress.tsx";
import { FormView, Problems, TextView, Unread } from "./writing.tsx";

Object.assign(TEXTS, { es, fr, de, pt, ar });

const PAUSE_MS = 3000;

const VIEWS = ["Write", "The file", "Ballot", "Summary", "Checklist and turnout"] as const;

/** Shows the draft as members will see it, or as `hustings preview` does. */
function DraftView({ editor, view }: { editor: Editor; view: "Ballot" | "Summary" }) {
  if (!editor.draft) return <Unread editor={editor} />;
  const { text, manifest, preview } = editor.draft;
  if (manifest && view === "Ballot") {
    return <Ballot key={text} manifest={manifest} onError={(error) => editor.note({ failure: explain(error) })} />;
  }
  return (
    <div class="stack">
      <Heading key={view}>{view}</Heading>
      {preview ? <pre class="card">{preview}</pre> : <Problems editor={editor} />}
    </div>
  );
}

function SaveBar({ editor }: { editor: Editor }) {
  const left = editor.problems?.length;
  useListeners((signal) => {
    addEventListener("beforeunload", (event) => editor.unsaved && event.preventDefault(), { signal });
  }, []);
  return (
    <section class="saving" aria-label="Saving">
      <div class="wrap stack tight">
        <div class="spread">
          <p role="status">
            <strong>{editor.unsaved ? "Not saved yet." : "Saved."}</strong> {left && `Still to put right: ${left}.`}
          </p>
          <div class="actions">
            <button class="link" aria-disabled={!editor.canUndo} onClick={() => void editor.undo()}>
              Undo edit
            </button>
            <button class="button primary" onClick={() => void editor.save()}>
              Save
            </button>
          </div>
        </div>
        {(editor.failure || editor.saveFailure) && (
          <Notice tone="bad">
            {editor.saveFailure || editor.failure}
            <button class="link" onClick={() => editor.note({ [editor.saveFailure ? "saveFailure" : "failure"]: "" })}>
              Close this message
            </button>
          </Notice>
        )}
      </div>
    </section>
  );
}

function RefusedTexts({ editor }: { editor: Editor }) {
  return editor.refused.map((refused, i) => (
    <Notice key={i} tone="warn" title={`The file lacks what you typed under “${refused.label}”`}>
      <p class="prose" dir="auto">
        {refused.text}
      </p>
      <button class="link" onClick={() => editor.note({ refused: editor.refused.filter((each) => each !== refused) })}>
        Discard this text
      </button>
    </Notice>
  ));
}

function Page() {
  const [editor, setEditor] = useState<Editor>();
  const [unopened, setUnopened] = useState<unknown>();
  const [, setChanges] = useState(0);
  const [view, setView] = useState<(typeof VIEWS)[number]>("Write");
  useTask(async () => setEditor(await Editor.open(() => setChanges((n) => n + 1))), setUnopened, []);
  const progress = useWatch(
    () => ask("progress", null),
    () => PAUSE_MS,
  );
  useWatch(
    async () => editor?.follow(),
    () => PAUSE_MS,
    [editor],
  );
  const editing = view === "Write" || view === "The file";
  return (
    <>
      <header class="masthead">
        <div class="wrap">
          <p class="brand">
            <Icon name="ballot" /> The officer’s page
          </p>
          <nav class="links">
            {VIEWS.map((name) => (
              <button key={name} class="link" aria-current={name === view} onClick={() => setView(name)}>
                {name}
              </button>
            ))}
          </nav>
        </div>
      </header>
      {editor && (editing || editor.unsaved || editor.failure) && <SaveBar editor={editor} />}
      <main class="wrap stack">
        {!!unopened && <Notice tone="bad">{explain(unopened)}</Notice>}
        {progress.value?.fingerprint && view !== "Checklist and turnout" && (
          <Notice tone="warn" title="The election has been fixed">
            An edit to this file no longer changes it, and the ballot here shows no later withdrawal or correction.
          </Notice>
        )}
        {editor && <RefusedTexts editor={editor} />}
        {editor && view === "Write" && (editor.formless ? <TextView editor={editor} /> : <FormView editor={editor} />)}
        {editor && view === "The file" && <TextView editor={editor} />}
        {editor && (view === "Ballot" || view === "Summary") && <DraftView editor={editor} view={view} />}
        {view === "Checklist and turnout" && <ProgressView {...progress} />}
      </main>
    </>
  );
}

render(<Page />, document.body.appendChild(document.createElement("div")));
