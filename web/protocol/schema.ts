/**
 * Describes JSON values by rules. A rule checks a parsed value (M1) and returns its one encoding (M5), so a document is
 * canonical exactly if its bytes equal what its rule returns.
 */
import { hex, utf8 } from "./bytes.ts";
import { demand, Failure } from "./failure.ts";

export type Schema = (value: unknown, path: string) => string;

function quote(text: string): string {
  return `"${text.replace(/["\\]/g, "\\$&").replaceAll("\n", "\\n")}"`;
}

function block(open: string, items: readonly string[], close: string): string {
  return `${open}${`\n${items.join(",\n")}`.replaceAll("\n", "\n ")}\n${close}`;
}

function fieldsOf(value: unknown, path: string): Record<string, unknown> {
  demand(typeof value === "object" && value !== null && !Array.isArray(value), "M1", `${path} is not an object`);
  return value as Record<string, unknown>;
}

export const boolean: Schema = (value, path) => {
  demand(typeof value === "boolean", "M1", `${path} is not true or false`);
  return String(value);
};

export function integer(least: number, most: number, check = "M1"): Schema {
  return (value, path) => {
    const valid = typeof value === "number" && Number.isInteger(value) && value >= least && value <= most;
    demand(valid, check, `${path} is not a whole number from ${least} to ${most}`);
    return String(value);
  };
}

/** A string that `accepts`; any other fails `check`. */
export function string(check: string, description: string, accepts: (text: string) => boolean): Schema {
  return (value, path) => {
    demand(typeof value === "string", "M1", `${path} is not a string`);
    demand(accepts(value), check, `${path} is not ${description}`);
    return quote(value);
  };
}

/** A list of 1 to `most` items. */
export function list(item: Schema, most: number, check = "M1"): Schema {
  return (value, path) => {
    demand(Array.isArray(value) && value.length > 0 && value.length <= most, check, `${path} needs 1 to ${most} items`);
    const items = value.map((each, i) => item(each, `${path}[${i}]`));
    return block("[", items, "]");
  };
}

/** A list with no items. */
export const empty: Schema = (value, path) => {
  demand(Array.isArray(value) && value.length === 0, "M1", `${path} is not an empty list`);
  return "[]";
};

/** A field that this version of the document does not have. */
export const absent: Schema = (_, path) => {
  throw new Failure("M1", `${path} is not a field of this version`);
};

/** An object with these fields in this order. A name that ends in `?` is left out when it is empty, 0 or false. */
export function object(schemas: Record<string, Schema>): Schema {
  return (value, path) => {
    const fields = fieldsOf(value, path);
    const items = Object.entries(schemas).flatMap(([label, schema]) => {
      const name = label.replace("?", "");
      const field = fields[name];
      const empty = Array.isArray(field) ? field.length === 0 : !field;
      return name !== label && empty ? [] : [`"${name}": ${schema(field, `${path}.${name}`)}`];
    });
    return block("{", items, "}");
  };
}

/** An object, not empty, with any keys in the order of their UTF-8 bytes. */
export function dictionary(key: Schema, item: Schema): Schema {
  return (value, path) => {
    const items = Object.entries(fieldsOf(value, path))
      .map(([name, each]) => ({
        order: hex(utf8(name)),
        text: `${key(name, `a key of ${path}`)}: ${item(each, `a value of ${path}`)}`,
      }))
      .sort((a, b) => (a.order < b.order ? -1 : 1))
      .map(({ text }) => text);
    demand(items.length > 0, "M1", `${path} is empty`);
    return block("{", items, "}");
  };
}
