# Bug: memo-key-breaks-xml

**Found by** an independent tester (a model), testing the ISO 20022 output.

**Symptom.** A memo with the key `ª` made `format=pacs.008` return XML that is not well-formed, also in release 0.2.0. An attribute
that declares the reserved `xmlns` namespace had the same effect on a parser that checks namespaces.

**Cause.** The memo's decoder took every Unicode letter and number for a name character. XML permits fewer.

**Fix.** A key outside ASCII must pass the XML reader that also reads files, so the memo of every parsed message still decodes. Any other memo is
text, like one with the key `a><b`. A declaration of a reserved namespace is omitted from the output, and does not fail the decoding, because that reader accepts it.

**Cost.** One XML token is parsed for each key outside ASCII.

**Tests.** `TestMalformedMemosAreRefused`, `TestMemoKeepsXMLNamesOutsideASCII` and `TestReservedNamespaceIsNeverDeclared`.
