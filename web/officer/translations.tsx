/** The form for each language: the translations of the election's texts, and the wording of members' mail. */
import { useState } from "preact/hooks";
import { languageName } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { explain, type Values } from "./api.ts";
import type { Editor } from "./editor.ts";
import { Field } from "./fields.tsx";
import { tablesOf, textOf, valueAt } from "./settings.ts";

const TAG = /^[a-z]{2,3}(-[A-Za-z0-9]{2,8})*$/;

const tableAt = (values: Values, path: string) => Object(valueAt(values, path)) as Values;

/** Returns what members read in a table, and in those inside it. */
function textsIn(table: Values): string[] {
  const own = ["title", "introduction", "text", "name", "statement", "tag"].map((name) => textOf(table[name]).trim());
  const inner = ["class", "contest", "candidate", "option", "limit"].flatMap((name) => tablesOf(table[name]));
  return [...own.filter(Boolean), ...inner.flatMap(textsIn)];
}

interface Props {
  editor: Editor;
  values: Values;
}

/** A field for each of a table's names, which `labels` gives with the words for it, and for any other that it has. */
function Fields({ editor, values, table, labels }: Props & { table: string; labels: readonly [string, string][] }) {
  const held = tableAt(values, table);
  const all = new Map(labels);
  for (const name of Object.keys(held)) all.set(name, all.get(name) ?? name);
  return [...all].map(([name, label]) => (
    <Field
      key={name}
      editor={editor}
      path={`${table}/${name}`}
      value={held[name]}
      setting={{ name, label, kind: label.length > 60 || label.includes("\n") ? "text" : "line" }}
    />
  ));
}

function Mail({ editor, values, tag }: Props & { tag: string }) {
  const [phrases, setPhrases] = useState<[string, string][]>([]);
  useTask(
    async () => setPhrases(Object.entries(await editor.ask("phrases", tag))),
    (error) => editor.note({ failure: explain(error) }),
    [tag],
  );
  return (
    <div class="stack">
      <p class="muted">
        Each label is the usual phrase. Type another only to replace it, and keep any blank such as {"{title}"}.
      </p>
      <Fields {...{ editor, values }} table={`mail/${tag}`} labels={phrases} />
    </div>
  );
}

function Language({ editor, values, tag, isMain }: Props & { tag: string; isMain: boolean }) {
  const [showsMail, showMail] = useState(false);
  const name = TAG.test(tag) ? languageName(tag) : tag;
  const labels = isMain ? [] : textsIn(values).map((text): [string, string] => [text, text]);
  return (
    <div class="stack" role="group" aria-label={name}>
      <h3>{name}</h3>
      <Fields {...{ editor, values, labels }} table={`translations/${tag}`} />
      <details onToggle={() => showMail(true)}>
        <summary>Wording of members’ mail</summary>
        {showsMail && <Mail {...{ editor, values, tag }} />}
      </details>
    </div>
  );
}

export function Translations({ editor, values }: Props) {
  const [isOpen, setOpen] = useState(false);
  const [added, setAdded] = useState<readonly string[]>([]);
  const main = textOf(values.language) || "en";
  const written = ["translations", "mail"].flatMap((table) => Object.keys(tableAt(values, table)));
  function add(event: SubmitEvent & { currentTarget: HTMLFormElement }) {
    event.preventDefault();
    setAdded([...added, textOf(new FormData(event.currentTarget).get("tag"))]);
    event.currentTarget.reset();
  }
  return (
    <details class="card" onToggle={() => setOpen(true)}>
      <summary>Translations and mail</summary>
      {isOpen && (
        <div class="stack">
          {[...new Set([main, ...added, ...written])].map((tag) => (
            <Language key={tag} {...{ editor, values, tag }} isMain={tag === main} />
          ))}
          <form class="field" onSubmit={add}>
            <label for="another-language">Another language, by its tag such as es or pt-BR</label>
            <div class="actions">
              <input
                id="another-language"
                name="tag"
                type="text"
                class="number"
                required
                pattern={TAG.source}
                autocomplete="off"
              />
              <button class="button">Add language</button>
            </div>
          </form>
        </div>
      )}
    </details>
  );
}
