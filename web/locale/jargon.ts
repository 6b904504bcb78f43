/** The technical words that the pages use only in folded sections, by language. The tests hold every text to this. */
export const JARGON = {
  en: /\b(board|credential|replica|claim|fingerprint|issuer|intake|node|mixer|witness|entr(y|ies)|contest|roll|slot|hash|SHA-)|crypt/i,
  es: /tablón|credencial|réplica|huella|cifrad|cifrar|cifrando|censo|nodo|testigo|hash|SHA-|cripto/i,
  ar: /لوحة|تصريح|تصاريح|بصم|تشفير|شفّر|شفَّر|SHA-/,
  fr: /empreinte|justificatif|réplique|chiffr(é|er|ement)|nœud|témoin|hach|SHA-|crypt/i,
  de: /Fingerabdr|Replik|schlüssel(t|n|ung)|Knoten|\bZeuge|Hash|SHA-|krypt/i,
  pt: /impressão digital|credencia|réplica|cifrad|testemunha|hash|SHA-|cripto/i,
};

/** Returns the first technical word that a reader would see in a text. */
export function jargonIn(language: keyof typeof JARGON, text: string): string | undefined {
  return JARGON[language].exec(text.replace(/\{\w+\}/g, ""))?.[0];
}
