"""What our verifier makes of each test vector of operations and authorizations, in the vectors' own words."""

from formats import Authorization, decode
from verifier import Token, Verifier, available, balance_in, by_leg, opened


def operation(verifier: Verifier, data: bytes, case: dict) -> str:
    signed, signature = decode("signed_operation", data)
    verifier.operation(signed, signature)
    return signed.id.hex()


def operation_receipt(verifier: Verifier, data: bytes, case: dict) -> dict:
    verifier.operation_receipt(receipt := decode("operation_receipt", data))
    token, legs = Token(), by_leg(receipt)
    for leg in legs:
        token.add_receipt(leg)
    first = opened(legs[0], bytes.fromhex(case["signature"])).settlement
    balance = None if first.balance is None else str(first.balance)
    return {"outcome": first.outcome, "denial": first.denial, "balance": balance, "token": token.text()}


def account(balance: int, own: tuple[Authorization, ...]) -> dict:
    listed = [{"id": it.id.hex(), "total": str(it.total)} for it in own]
    return {"balance": str(balance), "available": str(available(balance, own)), "authorizations": listed}


def reading(verifier: Verifier, data: bytes, case: dict) -> dict:
    verifier.reading(read := decode("reading", data))
    return account(balance_in(read), read.account.own)


def attested_balance(verifier: Verifier, data: bytes, case: dict) -> dict:
    attested = decode("attested_balance", data)
    verifier.attested_balance(attested, decode("reading", bytes.fromhex(case["reading"])))
    return account(attested.balance, attested.own)


SECTIONS = {
    "operations": operation,
    "operation_receipts": operation_receipt,
    "readings_with_records": reading,
    "attested_balances_with_records": attested_balance,
}
