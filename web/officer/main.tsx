/** The officer's page, which `hustings officer page` serves to the officer's own computer. */
import { render } from "preact";
import { useState } from "preact/hooks";
import { Icon, Notice } from "../ui/parts.tsx";
import { useWatch } from "../ui/watch.ts";
import { asker, explain, type Calls } from "./api.ts";
import { ProgressView } from "./progress.tsx";
import { PAUSE_MS, SaveBar, useEditor, Workshop } from "./workshop.tsx";

const ask = asker<Calls>("/", "The command has stopped. Copy any unsaved work from “The file”, and start it again.", {
  Authorization: `Bearer ${location.hash.slice(1)}`,
});

const VIEWS = ["Write", "The file", "Ballot", "Summary", "Checklist and turnout"] as const;

function Page() {
  const { editor, unopened } = useEditor(ask);
  const [view, setView] = useState<(typeof VIEWS)[number]>("Write");
  const progress = useWatch(
    () => ask("progress", null),
    () => PAUSE_MS,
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
        {editor && <Workshop editor={editor} view={view} />}
        {view === "Checklist and turnout" && <ProgressView {...progress} />}
      </main>
    </>
  );
}

render(<Page />, document.body.appendChild(document.createElement("div")));
