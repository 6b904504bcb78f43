/** The words of a saved receipt. The page has them in every language, so that it can recognise any saved file. */
export const RECEIPT_WORDS = {
  en: {
    fingerprint: "Election reference",
    ballotFingerprint: "Ballot reference",
    receiptDate: "Date",
    savedTitle: "Your ballot is saved",
    receiptHelp: "A receipt proves that a ballot is saved. It does not show the vote.",
  },
  es: {
    fingerprint: "Referencia de la elección",
    ballotFingerprint: "Referencia de la papeleta",
    receiptDate: "Fecha",
    savedTitle: "Su papeleta está guardada",
    receiptHelp: "Un recibo prueba que una papeleta está guardada. No muestra el voto.",
  },
  ar: {
    fingerprint: "مرجع الانتخابات",
    ballotFingerprint: "مرجع ورقة الاقتراع",
    receiptDate: "التاريخ",
    savedTitle: "تم حفظ ورقتك",
    receiptHelp: "يثبت الإيصال أن ورقة الاقتراع محفوظة، ولا يكشف الصوت.",
  },
  fr: {
    fingerprint: "Référence de l’élection",
    ballotFingerprint: "Référence du bulletin",
    receiptDate: "Date du reçu",
    savedTitle: "Votre bulletin est enregistré",
    receiptHelp: "Un reçu prouve qu’un bulletin est enregistré. Il ne montre pas le vote.",
  },
  de: {
    fingerprint: "Kennung der Wahl",
    ballotFingerprint: "Kennung des Stimmzettels",
    receiptDate: "Datum",
    savedTitle: "Ihr Stimmzettel ist gespeichert",
    receiptHelp: "Ein Beleg beweist, dass ein Stimmzettel gespeichert ist. Er zeigt die Stimme nicht.",
  },
  pt: {
    fingerprint: "Referência da eleição",
    ballotFingerprint: "Referência da cédula",
    receiptDate: "Data",
    savedTitle: "Sua cédula está guardada",
    receiptHelp: "Um comprovante prova que uma cédula está guardada. Não mostra o voto.",
  },
};

/** The labels that releases before the fifth saved, in English. */
export const OLD_RECEIPT_WORDS = {
  ...RECEIPT_WORDS.en,
  fingerprint: "Election fingerprint",
  ballotFingerprint: "Ballot fingerprint",
};

/** Every set of words in which some release has saved a receipt. */
export const ALL_RECEIPT_WORDS = [
  ...Object.values(RECEIPT_WORDS),
  OLD_RECEIPT_WORDS,
  { ...RECEIPT_WORDS.es, fingerprint: "Huella de la elección", ballotFingerprint: "Huella de la papeleta" },
  { ...RECEIPT_WORDS.ar, fingerprint: "بصمة الانتخابات", ballotFingerprint: "بصمة ورقة الاقتراع" },
];
