/** What the officer's page and the desk both show of an election file. */
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ar } from "../locale/ar.ts";
import { de } from "../locale/de.ts";
import { es } from "../locale/es.ts";
import { fr } from "../locale/fr.ts";
import { pt } from "../locale/pt.ts";
import { Heading, Notice } from "../ui/parts.tsx";
import { TEXTS } from "../ui/text.tsx";
import { useListeners, useTask, useWatch } from "../ui/watch.ts";
import { explain, type Ask } from "./api.ts";
import { Ballot } from "./ballot.tsx";
import { Editor } from "./editor.ts";
import type { Powers } from "./settings.ts";
import { FormView, Problems, TextView, Unread } from "./writing.tsx";

Object.assign(TEXTS, { es, fr, de, pt, ar });

export const PAUSE_MS = 3000;

/** Opens the file, and follows what others write to it. */
export function useEditor(ask: Ask, savesAlone = false) {
  const [editor, setEditor] = useState<Editor>();
  const [unopened, setUnopened] = useState<unknown>();
  const [, setChanges] = useState(0);
  useTask(async () => setEditor(await Editor.open(ask, savesAlone, () => setChanges((n) => n + 1))), setUnopened, []);
  useWatch(
    async () => editor?.follow(),
    () => PAUSE_MS,
    [editor],
  );
  return { editor, unopened };
}

/** Shows the draft as members will see it, or as `hustings preview` does. */
function DraftView({ editor, view }: { editor: Editor; view: "Ballot" | "Summary" }) {
  if (!editor.draft) return <Unread editor={editor} />;
  const { text, manifest, preview } = editor.draft;
  if (manifest && view === "Ballot") {
    return (
      <Ballot
        key={text}
        manifest={manifest}
        ask={editor.ask}
        onError={(error) => editor.note({ failure: explain(error) })}
      />
    );
  }
  return (
    <div class="stack">
      <Heading key={view}>{view}</Heading>
      {preview ? <pre class="card">{preview}</pre> : <Problems editor={editor} />}
    </div>
  );
}

export function SaveBar({ editor, children }: { editor: Editor; children?: ComponentChildren }) {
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
            {(!editor.savesAlone || editor.saveFailure) && (
              <button class="button primary" onClick={() => void editor.save()}>
                Save
              </button>
            )}
            {children}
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

/** Shows the view with a name, if it is one of the file's. */
export function Workshop({ editor, view, powers }: { editor: Editor; view: string; powers?: Powers }) {
  return (
    <>
      <RefusedTexts editor={editor} />
      {view === "Write" && (editor.formless ? <TextView editor={editor} /> : <FormView {...{ editor, powers }} />)}
      {view === "The file" && <TextView editor={editor} />}
      {(view === "Ballot" || view === "Summary") && <DraftView editor={editor} view={view} />}
    </>
  );
}
